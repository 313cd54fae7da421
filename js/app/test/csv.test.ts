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

test("text that a spreadsheet would take for a value is written as a string", () => {
  const values = ["00123", "12345678901234567890", "1E5", "3/4", "Mar 5", "10:30 pm", "50%", "$5", "(12)", "TRUE"];
  for (const memo of [...values, "2026-03-01T10:00:00", "-20% discount", "+44 20 7946 0000", "@ana"]) {
    expect(csvCell("memo", memo)).toBe(`="${memo}"`);
  }
  for (const memo of ["123\n", "1".repeat(300)]) expect(csvCell("memo", memo)).toBe(`'${memo}`);
  expect(csvCell("id", 2n ** 53n + 1n)).toBe('="9007199254740993"');
  expect(csvCell("id", 999_999_999_999_999n)).toBe("999999999999999");
});

test("the middle of a memo is altered only where it could do something", () => {
  for (const memo of ["Tents; -20% discount", "Needs:\n- rice\n- oil", "Ana; +44 20", "20 tents", "Thanks; @ana"]) {
    expect(csvCell("memo", memo)).toBe(memo);
  }
  for (const formula of ["-SUM(A1)", "+cmd|' /C x'!A0", " @SUM(1)", "=A1 "]) {
    expect(csvCell("memo", `a;${formula}`)).toBe(`a;'${formula}`);
  }
  expect(csvCell("memo", '-1"&SUM(1)&"')).toBe(`'-1"&SUM(1)&"`);
});
