# CSV: named dialects, and one rule for padding

**Problem.** 0.3.0 billed wrongly from two kinds of ordinary file, both with exit code 0.

- A database's TSV writes the id `o'neil` as `o\'neil`. The reader took that dialect's `\N` but not its escapes, so a click that had also been sent live was billed twice.
- An unquoted `Sale, 2027` before the cost billed 2,027 micros for 250,000, if the row looked like a padded one. The reader guessed from the values' shapes
  and from up to 10,000 other rows. Each fix added a guess, and each guess had an exception.

A wrong row can't be corrected by sending the file again, so refusing is much cheaper than erring.

## Dialects

| option | why not |
|---|---|
| Unescape whenever the separator is a tab | Spreadsheets and Python write tabs without escapes, so the fault only moves to their files |
| Detect the dialect, say from a `\N` | The evidence may come after the row, or never, and a pipe can't be read twice |
| Always require `--dialect` | Breaks every script, though nearly all files read the same in every dialect |
| **Refuse the rows on which dialects differ, until one is named** | Chosen |

Real programs wrote 2,000 clicks whose ids and sources were rich in quotes, backslashes and separators. The table has the rows read exactly, and those misread. The rest were refused.

| writer | 0.3.0 | now | with `--dialect` |
|---|---|---|---|
| PostgreSQL 15's text `COPY`, and `jq`'s `@tsv` | 1,558 / **442** | 1,558 / 0 | 2,000 / 0 |
| The same `COPY` with bars | 1,287 / **345** | 1,299 / 0 | 2,000 / 0 |
| CSV from Python, PostgreSQL, SQLite and `jq` | 2,000 / 0 | 1,669 / 0 | 2,000 / 0 |
| Python's `excel-tab` | 2,000 / 0 | 1,496 / 0 | 2,000 / 0 |
| `psql -A` | 1,559 / 81 | 460 / 31 | 1,589 / 81 |

The third and fourth lines are the price: sound CSV with such values now needs the option. `psql -A` can't write a bar or a line break within a value. Its misread
rows differ only in the source, which was the last column. ClickHouse, MySQL and Spark were not run: `CsvPropertiesTest` only imitates them.

That price was too high for a `source`, which names no click and no amount: a spreadsheet with `C:\Users\bob` or JSON there needed the option. One bare backslash or doubled quote proves that no writer of escapes made a value, so
such texts now pass. `C:\temp` proves nothing, but a path is far likelier than a tab, so it passes with a remark. A database's source with a tab or a line break therefore keeps its escape, unless the dialect is named. The table is from before this change.

The product's own listings are known by their headers. To guard their backslashes with an apostrophe would have changed their bytes, and misread an older listing's `'a\b`.

## Padding

| option | why not |
|---|---|
| Compare the rows' widths, as 0.3.0 did | All rows may be shifted alike, and a pipe's rows have to wait |
| Refuse all padding | Spreadsheets pad ordinary files |
| Decide from the header alone | A cost or a time may hold a comma. So it either refuses the usual order of columns, or bills `2,50,` as 2 |
| **The header decides for texts. For numbers, the value after them must not start with a digit** | Chosen |

The test for a digit is a necessary condition: any shift among numbers and times moves one of them, or its second half, into the next column. So a row's fate depends only on itself
and its header. At first that refused padded files with `163.com` or IP addresses for sources, which 0.3.0 read. But a number's last piece moves whole, so
some later value must also look like the end of a number. As in 0.3.0, `1.250.100.200` counts as an address.

A row that is longer than its header is held to more: no column that is read may be at risk. Without that, sources that 0.3.0 had refused were cut in silence.

## Splitting

With Jackson's CSV parser, a row came out only once the next had begun, which held back a pipe's last row. It also needed a reader that could rewind after a broken quote.
`CsvSplitter` replaces both, in 200 lines, and tells which values were quoted.

A later check confirmed Jackson's delay, with each kind of line end. FastCSV 4.0.0 and Commons CSV 1.10.0 do give a pipe's last row at once. But in their default settings both throw at a quote that is
not closed, having consumed the sound rows after it. Either would bring back the rewinding reader.

A line above the header is now a bad row if it would be a valid one, and its id is one word or it has a number or time. That replaces a comparison of its shape with 1,000 ids below. So a title such as `Sheet1` above
a bare list of ids fails the command, and an id with a space in that place is only named. Neither changes what is sent.

The CSV reader went from 959 lines to 847, with three more dialects. The rules for the headers of joined files remain its least simple part.

## What the property tests found

Each was a wrong assumption in the first version.

- I took it for enough to refuse the line with an escape. But the rest of a value of several lines then passed as a row of its own. Reading now stops at such a line.
- Two stray quotes joined the halves of two rows, with another advertiser, because the text between them began with an apostrophe and so looked guarded.
- I counted the separators of only the first and last line between stray quotes. An escaped line break defeats that.

After these fixes 5,000 files from each of eight writers passed, and 10,000 files with shifted rows. What no reader can see is [listed in the manual](../../docs/files.md#damage-that-cant-be-seen).

Of 149 mechanical variants of three samples, 115 gave the same result, 27 were refused, and 7 differed only by a change made on purpose. One ordinary form is refused, as before: a cost with an exponent.

## Two small causes

- The pattern that tells one JSON object a line from other layouts used `\R`, which also matches U+2028 within a string.
- Java's pattern letter `n` counts nanoseconds, so `ss.nnn` read `.450` as 450 ns. It is refused unless it has nine letters.
