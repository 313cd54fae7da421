---
state: fixed
---

# TF1 to TF5: slips in the fixes to the reader

**Found by** an independent test of the fixes to imports, which compared them with the build before.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| TF1 | `--repeats skip` dropped an equal gift with another balance. Pages with the same amounts in another order were refused, and a column of row numbers hid an overlap. | TD6's question heeded the figures, but its answer did not. | Both use one key, which leaves row numbers out. Two lines must recur as a pair. | `equal_gifts_on_two_pages_stay_two`, `the_overlap_of_joined_exports_is_not_doubled` |
| TF2 | `--totals skip` refused a dated `Total:` that equalled an earlier gift. | TD7's fix asked for a new amount, and exempted only the exact word. | It applies only to a label with a free word, and asks that the sum is not of one payment. | `a_subtotal_between_the_lines_is_no_gift` |
| TF3 | Yen were stored as pounds beside `Target amount,Currency`. | TD14's fix gave the currency to any other amount before it. | Only a foreign amount takes it. | `a_card_statement_may_name_the_currencies_of_its_purchases` |
| TF4 | A row that an earlier release had stored with the key `''` was paired with any line that has no key. | Empty text and NULL are alike, and a key alone made a pair. | Such a line pairs only with equal values. | `a_row_whose_key_is_empty_text_is_taken_only_for_its_own_line` |
| TF5 | A line that ends in "total" was refused for sharing a category with the one above, and a lone gift below an empty balance passed for a sum. | Any one number made a sum, and the empty balance counted as a row. | All numbers must be sums, and an empty balance does not count. | `lines_with_only_a_slight_likeness_to_totals_are_stored` |

**Cost.** None is known.
