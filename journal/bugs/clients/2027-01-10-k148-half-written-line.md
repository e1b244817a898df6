# K148: `import` billed a half-written last line

**How it showed.** A timer imported a CSV log that was still being written. One run saw `250` of `250000`, and the next called the whole line a duplicate. Both exited with 0, and the day sealed with 500,250 micros in place of 750,000.

**Cause.** `CsvSplitter` took the end of the text for the end of a line. The same cut could shorten an advertiser's id, a void's click id or a credit's amount. Within a quoted value of several lines, it made rows of those lines.
A cut JSON object is broken JSON, and cut gzip fails its check, so neither was misread. Gzip that grows by whole members was.

**Fix.** A line knows whether the text's end had a say in it. For such a line `FileWatch` waits until the file has stood still for 3 s. If its size, time or identity has changed since it was opened, the row is bad. Otherwise it is sent, and
its last value is named if that column is read. Standard input is watched if it is a file.

| option | why it lost |
|---|---|
| Refuse every last line with no end | Spreadsheets and `printf` write such files |
| Hold it back if the file has just changed | A script that writes a file and sends it at once would fail |
| Look for a process that has the file open for writing | It would see a writer that pauses. But it works only on Linux, for one user's processes, and on one machine |

None of those was built.

**What is left.** A writer that pauses within a line for over 3 s, and a pipe that ends within one, look like a whole file. The row is then sent, and only named.

**Test.** `GrowingFileTest` cuts the files of all four commands at seeded places, plain and gzipped.
