# Two tests started the same fixture at once

`ClientBesideOlderNodesTest` once waited two minutes in vain for its nodes to get ready. Their logs went with the test's folder.

A node keeps its boot marks in a folder that is named after its cluster and its id, outside its own folders. Three test classes start copies of `0.4.0-grown`, and so shared those folders.
Two of them wait for the same build of 0.4.1, and since [the gate has a floor](../../decisions/ci-on-a-slow-machine.md) they go on in the same instant.

A script started two copies of that fixture together, on 0.4.1. In 2 of 11 rounds nodes exited with `no such file: lease.draft -> lease`: the twin had renamed the draft first.
That this ended the test's node is inferred. The three classes now take turns, by `Fixture.BOOT_MARKS`. No limit or assertion changed.
