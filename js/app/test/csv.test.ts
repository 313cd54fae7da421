import { expect, test } from "@playwright/test";
import { csvCell } from "../src/csv";

test("no part of a memo is a formula, wherever a spreadsheet splits the line", () => {
  const guarded = {
    "=1+1": "'=1+1",
    " @a": "' @a",
    "thanks;=1+1;x": "thanks;'=1+1;x",
    "a\n=2+2;": "a\n'=2+2;",
    'a; "+1\t-2\r＝3': "a;' \"+1\t'-2\r'＝3",
    "\n\n=1": "'\n\n'=1",
    "rice; beans - 2 = 3": "rice; beans - 2 = 3",
  };
  for (const [memo, cell] of Object.entries(guarded)) expect(csvCell("memo", memo)).toBe(cell);
});
