# Five machines in three regions

## The questions

One machine can delay packets between namespaces, but its nodes share cores, a disk and a kernel. So these need separate machines:

1. With five 4-core machines placed 2+2+1, round trips of 10, 60 and 70 ms, and 250,000 attempts a second, what do senders in each region wait?
2. Does a cut or lossy link, or a lost region, stop clicks or counts, with TLS and Linux's default TCP?
3. Is any healthy node avoided, and how much of one site's top rate is left?
