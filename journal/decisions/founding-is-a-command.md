# Founding is a command that the admin folder remembers

## The problem

Blank founders agreed among themselves. So if all were set up again from the folders that `init` wrote, as a provisioning tool does, they founded an empty cluster with the same id.
`SecondFoundingTest` showed it accepting clicks that the real one had confirmed. [It stopped](../bugs/lost-history/2027-01-07-second-founding.md) only when a survivor reached it.

## The options

| option | verdict |
|---|---|
| Mark a node's folder as used | Its copy has the same bytes |
| Let the folders expire | Too long for a rebuild on the first day, too short for a slow rollout, and it rests on a clock |
| A flag on the first start | It ends up in the unit file or the tool |
| Consent to any disks, once | A consent that is repeated after a lost answer can't be told from a second one |
| **Consent to a list of disks, noted in the admin folder first** | Chosen. Each installation and restore gains one command; `local up` runs it by itself |

The note has two states. `founding` lets the same list be sent again after a crash. `founded` consents to nothing, not even the same list: images of the machines from just before the founding
offer the very same disk ids.

An admin folder of an earlier release can't know whether its cluster was founded, so it never consents. A lone founder used to count its own disk as a whole list. Now that is only an offer.

A restore gains too. Nodes that are started early no longer found the cluster before all are restored.

## What is left

A copy of the admin folder from before the founding can found again, so `Lineage` stays. If a founder loses its disk between the note and the consent, the cure is a new `init`.

Simulated machines found unasked, as if an operator consented to everything. That is the worst case for the protocol, and it moved no pinned seed. `FoundingTest` covers the consent itself.

## The same idea for changes of the nodes

A change with no `version` could be held up on its way, and undo a later one. Deadlines and watching for a closed connection narrowed that, and could not end it. It now gets 400.
