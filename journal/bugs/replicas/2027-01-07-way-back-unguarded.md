# Nothing guarded the way back for packed states and files (O6)

**Found by** reasoning, when rolling upgrades were designed. The host holds back a checkpoint of too new a version, but can't see into the states of the id index and the verdict store, or into files.

**No such change had been made.** Real nodes with TLS went from 62b83da to the present code under load. They sealed four days there, with rules, tokens, kills, a backup, an added node and cold files, and all went back.
62b83da then sealed two more days and took a backup, and logged no warning of its files. After the way forward and `upgrade finish`, every invoice equalled the sender's own count, and `verify` passed.

**The guard** is for the next change, so it is a test. `ClickWayBackTest` and `LedgerWayBackTest` hold the files and packed states that fixed requests leave under format version 1 to what 62b83da left.
Their expected files were written by that release. They see only what those requests cause, and nothing outside a shard's `files/`.
`LedgerReplicaTest.anOldNumberWithANewTimeIsTakenOnlyFromFormatVersion2` covers a gate of `BatchIntake` that had no test, and fails without the gate.

**The manual said too much.** It said that the old release refuses to start after the finish. It does if it reads that in the node's own files. With the file `roster` removed, it once failed on another new file, and once stayed up,
answering 503 and logging that it needs a newer release. The cluster went on, and the node recovered on the new release. That code is released, so the manual now says both.
