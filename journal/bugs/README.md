# Bugs

One page for each bug: how it showed, its cause, the fix or what was tried, and its test. A title says "open" if the bug was so when its page was written.
[The known issues](../../docs/known-issues.md) list what is open today.

- [Backups and restores](backups/README.md)
- [Changing the nodes](membership/README.md)
- [Cluster time](time/README.md)
- [Cold storage](cold-storage/README.md)
- [Files, clients and commands](clients/README.md)
- [Lost history and founding](lost-history/README.md)
- [Replicas, disks and the network](replicas/README.md)
- [Seals and audits](seals/README.md)
- [Tests](tests/README.md)
- [The console](console/README.md)
- [Tokens and certificates](access/README.md)
- [Upgrades](upgrades/README.md)
- [Voids and rules](voids/README.md)
