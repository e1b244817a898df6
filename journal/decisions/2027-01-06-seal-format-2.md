# What the seal vouches for

## The problem

With the true hash, `verify` passed rows in `empty/`, an added shard's folder, lines that cancel out and invented evidence. The manual's SQL then gave 29
times the true total. It checked that sums were right, where a reader needs to know that nothing else is there.

## Bytes or rows

| option | why not |
|---|---|
| The seal lists the SHA-256 of every exported file | The ledger would write 400 million entries as Parquet before each seal, and keep them or a frozen encoder for ever |
| `verify` encodes each table again and compares bytes | Every old export would fail after an upgrade of DuckDB |
| Tables as canonical CSV | Breaks the readers that the manual describes, and is many times larger |
| **The seal fixes the rows; `verify` allows nothing else in a file** | Built |

So archive files are fixed by their bytes, and the ledger's tables by their rows. What else a Parquet file can say is checked: columns, types, nulls, the number of rows,
and the statistics by which a reader skips rows. That check turns DuckDB's optimizer off, since it would answer from those statistics. New exports have no Bloom filters, which are
costly to check. Page indexes, which DuckDB neither writes nor reads, are not checked.

## The invoices' root

A flat hash would do for `verify`. A Merkle tree costs the same, and lets one advertiser be shown that its invoice is sealed. A path holds the hash of a neighbour's invoice, which
has few enough unknowns to guess, hence the salt. It derives from the cluster's secret key, which has 64 bits. A random key for each seal would be stronger, but a
shard's logic has no randomness, and the key would be one more thing that must never be lost.

A wrong hash in a seal would fail `verify` for good, so two replicas compute each from their own files.

## Seals of format 1

They can't gain hashes, but nearly all follows from what they have. Lines that are unique, not empty and equal to the recount are fixed. The evidence is a sentence whose figures are
sums of entries, so `verify` writes it again. `docs/audit.md` lists the three things that stay unproven.
