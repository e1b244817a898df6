# Forms of file that were misread (K66, and a lead on times)

**Found by** the independent check of the clients, made by a model.

| form | cause | now |
|---|---|---|
| `+250.000` was read as 250 | The pattern for two readings didn't allow the sign that the one for whole numbers did. `025.000` and `+250,000` had the same hole. | The sign is taken off first, for all patterns. |
| `"Best" deals` ended the file | The parser's error ended the reading. So did a quote that is never closed. | That row is bad, and a new parser starts at the line after its first (`RowText`). |
| JSON objects joined on a line were refused | A line could hold one value. A layout with commas at the start of lines was refused too. | A line holds any values. A very long first line of them is streamed. |
| Times in nanoseconds, or like `1.79915E+12`, were "not a date" | The pattern ended at 18 digits. | Both are refused by their cause. |

Letting the CSV parser go on after its error would have been less code. But an unclosed quote takes in the rows up to the next quote, which would then be lost.

A joined object is sent only once what follows it is sound. Otherwise a stray brace in `{"click_id":"a"},"action":"retract"}` would turn a retraction into a void.

I then tried 95 respellings of a CSV and an NDJSON sample, as spreadsheets and people make them. None was misread. Numbers with exponents stay refused, on purpose.

**Left.** Broken JSON within an array or an object of several lines still ends the file, with its line: nothing there marks where the next row starts.

**Tests.** `FileReadingTest`, above all `eachRowWithABrokenQuoteIsNamedAndNoOtherIsLost`, which is seeded and has each kind of line end.
