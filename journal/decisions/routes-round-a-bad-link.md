# Routes round a bad link

## The problem

On nine machines in three regions, a whole region could be cut off, and the others confirmed again within 1 s. One bad link was far worse (K152, on 0.4.1, at 250,000 attempts/s):

| fault between regions A and B | longest time with no whole request confirmed | counts stood still for |
|---|---|---|
| Cut for 40 s | 41 s, in A and B | 42 s, in C too |
| 1% loss for 30 s, with Cubic | 27 s | 32 s |
| The same, with BBR | 0.4 s | 5.3 s |
| Capped at 50 Mbit/s, half its need | 2.3 s | 12 s |

Each leader kept its majority through C, so no lead moved. But batches, forwarded clicks and reads only went to a leader directly, and each watermark waits for its oldest source.
`status` called healthy nodes down.
