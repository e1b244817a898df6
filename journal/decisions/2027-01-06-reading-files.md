# Reading files without guessing

Superseded in part by [CSV: named dialects, and one rule for padding](csv-dialects-and-padding.md).

**Problem.** Thirteen small files, each with one ordinary accident, went through `import` and `void` of 0.2.0. Nine were misread, most
with exit 0: a cut row billed 25 micros for 250,000, a second header swapped advertiser and ad, and two clicks with the id `NULL` became one.
The other four were refused with a message that didn't name the cause.

The obvious fix, refusing ids like `NULL`, collides with another need. The API stores any printable id, so `clicks` may print `NULL`,
` a`, `'=x` or `1E+5`, and `void` must be able to name each.

## Telling a real `NULL` from a missing id

| option | why not |
|---|---|
| Refuse such ids in the API too | Breaks senders that follow the docs, and does nothing for stored clicks |
| Trust a file with the listing's own header | People `cut` and `grep` listings, and a listing that went through a spreadsheet has the same header and rounded ids |
| Trust quoted values | Many exporters quote everything, `"NULL"` included, and a spreadsheet drops the quotes |
| Strip any leading apostrophe | Another program's id `'abc` would silently become `abc` |
| **Strip an apostrophe only before text that needs one** | Chosen |

"Needs one" is recursive: text that would be misread, or an apostrophe before text that needs one. That makes the spelling one to one,
and leaves ordinary listings byte for byte as they were. A seeded test sends 20,000 ids and sources, made of the troublesome pieces,
through the writer and both readers.

A JSON string needs no guard for `void`. For `import` it is still checked, since `String(undefined)` makes one, unless the object is one
that the API listed.

## Rows

- **Stray quotes** in one column are valid CSV. The value between them holds a line break and a whole row's separators, and that is what
  is refused. Refusing all line breaks would have refused reasons of two lines.
- **Too long.** `250,000,` with an empty last column leaves only an empty value past the end, just like harmless padding. Padding passes
  only if the last column is read and no two neighbours look like the halves of a number.
- **Too short** is always refused. A missing final line feed is no evidence, as many sound files lack one, so a cut within the last
  value can't be seen.
- **Digits turned to zeros** can't be seen either. One in 10,000 honest ids of 19 digits ends in four zeros, and one in ten of 16 digits
  has a zero after the fifteenth.
- **Exponents stay refused.** R writes an exact 100,000 as `1e+05`, but a spreadsheet writes 1,234,567 as `1.23E+06`.

## Times

Java reads `BST` as some zone of its choice, and `HH:MM` as an hour and a second month, with minute 0. So a zone's name counts only if
`--zone` had that name at that time, which also settles the hour that the autumn repeats. A pattern is checked once for fields that it
names twice, except in optional sections side by side.

## Gzip

The JDK's stream takes a later member whose header is bad or cut for the end of the data. Commons Compress reads to the last byte. Damage
within a member shows only in its checksum, after its rows have been sent, so a file is unpacked twice. That is cheap beside parsing.

## Afterwards

Of 117 mechanical variants of two samples, 77 gave the same clicks, 24 were refused, and 16 differed only by the change made on purpose.
None was misread.

## Wrong guesses

- The unfilled macro `{click_id}` passed for a second header, since names are compared without punctuation.
- Looking 4,096 characters ahead to tell NDJSON from spread JSON would have held up a live pipe. The first line is enough.
