# Of two `found` at once, one failed

It ended with "no such file: founding.draft": both wrote the same draft, and one had renamed it. The check that no other disks are noted was not atomic either, so two
commands could have consented to two lists. Both steps now hold a lock in the admin folder, which is taken only when something is to be written. The test is `FoundingRecordTest`.

The first fix read the notes and then asked whether its own existed, outside the lock. On a loaded machine that test caught a note that appeared in between, in two runs of five.
