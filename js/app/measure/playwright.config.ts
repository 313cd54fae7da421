import tests from "../playwright.config";

export default { ...tests, testDir: ".", testMatch: "first-answer.ts", globalSetup: undefined, workers: 1, timeout: 0 };
