# A permission names what it is for

## The problem

Four things in 0.4.0 overrode a safety rule by being there: a [boot mark](../bugs/lost-history/2027-01-09-k90-earlier-host-proved-an-old-copy.md), [`lost-disks-are-gone`](../bugs/lost-history/2027-01-09-k91-consent-outlived-its-loss.md),
a [word of trust](../bugs/lost-history/2027-01-09-k92-late-word-vouched-for-another-disk.md) and the [notes of seen tokens](../bugs/access/2027-01-09-k93-notes-revived-revoked-tokens.md). Each was true once, and acted when it no longer was.

## The model

[`Doubt.java`](../experiments/Doubt.java) had one boot mark for a member, and words that arrived at once. It now moves members between hosts and delays words. The counts are of broken runs in 300,000 seeds.

| reading | its story | 3 voters | 5 voters |
|---|---|---|---|
| A mark proves runs on other hosts | Lost entry | 12 | 6 |
| A mark lasts for good | Lost entry | 2 | 2 |
| A word holds for any run | Lost entry | 1 | 0 |
| A consent holds for later losses | Lost entry | Not in the seeds | |
| **The new rules** | Clean | 0 | 0 |

The model assumes that a mark has ended before a node returns to the very disk that it left. It has no tokens, and the search of every state was not changed.

## Options

| for | option | verdict |
|---|---|---|
| Marks | Demand that the log ends just at the mark | A kill between a sync and its mark would count as a reboot |
| | Doubt at every start | The only way to close the gap of 5 minutes. But with one node of three away, any crash of a process would stop the cluster until an operator came |
| | End the marks at a clean stop | A planned restart would wait, and a move after a kill would still pass |
| | **Name the run, and end 5 minutes after the process** | Chosen. It goes by the machine's uptime, since wall clocks are set |
| | **Also have a majority without the node hold a mark of its run** | Chosen. It needs no clock, and closes the gap unless the move needed a word. [Two runs](../bugs/lost-history/2027-01-09-k90-earlier-host-proved-an-old-copy.md) show that no rule without a wait closes that |
| | On a new host, wait out the old one's 5 minutes before a word counts | Not built. It would close that too, but only where hosts can be told apart, which clones and containers prevent. And it adds 5 minutes to an outage |
| Consent | The operator lists the lost incarnations in the file | They are random ids, one for each shard and node. A script would copy whichever are missing, and the runbook would break |
| | The node writes them into the file | An image brings it back, and 0.4.0 obeys it after going back |
| | **Delete the file, and bind the consent in memory** | Chosen. After a restart the operator gives it again |
| Word | A deadline in the request | It rests on two clocks, and only narrows the gap |
| | **Name the process's run** | Chosen |
| Tokens | Believe only the leader after every start | Less code, but `admin` would need a quorum after a mere restart |
| | **Keep a copy of the note in the boot folder** | Chosen |

## Everything else that overrides a safety rule

From reading the list of routes that change something, the checks that a file exists, and the runbooks. None of these was changed, but for the receipts.

| permission | what binds it |
|---|---|
| `POST /v1/founding`; `founding` in the admin folder | It lists the disks, and becomes `founded`. A copy of the folder from before can [found again](founding-is-a-command.md) |
| `first.disks`; a blank `disk.label` | They name the disks' random ids |
| `POST /v1/clock/confirm` | It names a time, which must be within 5 minutes of the clocks when it arrives |
| `POST /v1/gap` | It names the gap's time |
| `POST /v1/restored-tokens/accept` | It has no body. But a restore makes a new cluster, which has one set of suspended tokens, and the old cluster's tokens can't act there before it |
| Changes of nodes, replicas and shards | They name the roster's version |
| `POST /v1/set-aside/discard` | It names the node and the history |
| `POST /v1/set-aside/resend` | Nothing. A late one resends a later history. That bills only clicks that senders had sent, each once |
| `POST /v1/upgrade/finish` | Nothing, but every node must speak the version when it arrives. To finish a later upgrade, it would have to wait outside the nodes while all of them are upgraded |
| `POST /v1/backup/hold` | It ends after the seconds that it names |
| `owner`, `roster.owner` | They name the cluster |
| `taken-over/` | A receipt names the machine and the content. It [outlived the file](../bugs/replicas/2027-01-09-state-dir-again-loses-state.md) that it was for, which is fixed |
| Deleting `SHARD/outvoted` | The next contradiction writes it again |
| A missing `seen-tokens` | It lets `admin` diagnose, unless its hash is noted as revoked, and ends when the leader is heard |
| An empty cold folder, which says that the disk is new | It is used up by the label that the node puts there. One that is hidden under a mount point would count once that disk is unmounted |
| `admin.token=revoked` | Nothing: it revokes a replaced token too. It only ever refuses, and the runbook says to remove it |
| `last-word`, `seen-cut-off` | They only make a node more careful |
