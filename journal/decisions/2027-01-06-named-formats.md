# Named formats

## The problem

In 0.2.0 a message was named by its Java class, and a log entry by its class's simple name. Moving a class broke the protocol. A field that
was missing read as zero, so renaming one lost data in silence.

## Options

| question | options | choice |
|---|---|---|
| Ids | Numbers; short texts | Texts. They need no central list, and show in a dump. They cost about 20 bytes a message, fewer than the class names did |
| From id to class | A list kept by hand; an annotation processor; a scan at start | A scan with ClassGraph. Many records are private to their package, so a list would name classes in strings, and a processor needs a module and a place in each compiler's path. The scan took 0.7 s for 196 records on a machine with a load of 36 on 32 cores. If starts must be faster, index at build time |
| The version in a header | The version that the cluster writes; the oldest that can hold the value | The oldest. Replicas hear of an upgrade at different moments, and must still write the same checkpoint. This way the bytes follow from the value alone, and no encoder needs to be told a version |
| Golden samples | Written by hand; made by reflection | By reflection, so that no record can be forgotten. Of the hand-packed formats, click writes and Raft's messages have samples of their own, and pages of ledger rows are in the golden bytes of their answers |

The price of the third choice: an added field that is null, zero or false is not written, so its absence is never an error. That is true only of
fields marked `@Since`.

## What went wrong

- Strict decoding found its first bugs within minutes: nine fields that had just been added to stored records, and that 0.2.0's data lacks. Before,
  each would have read as zero, which happened to be right. The failure was hard to see, though: a replica that can't decode its state starts again
  for ever, and the test only times out.
- Translating old bytes inside the host broke the host's tests, whose toy replicas have formats of their own. Old data is now translated once, at the
  start of a node or when a backup is read.
- Refusing 0.1.0's backups when they are read would have stopped every new backup into a folder that still holds one, since pruning reads them
  all. Only restoring one is refused.

Files with a version of their own (runs, spilled batches, a day's manifest) keep their bytes, with no header. They are immutable, and replicas
compare them by checksum.
