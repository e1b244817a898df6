# `feed` stored nothing over a link of 512 kbit/s

**Found by** the independent check of the clients, made by a model.

**How it showed.** `feed` received over 20 MB in five minutes, stored no entry, and failed. By reading, `clicks`, `invoice export` and `export` had such floors too.

**Cause.** A node gave an answer 10 s and a second for each 128 KiB, and saw only whole writes. So it closed the connection within each page of 3.6 MB while bytes flowed, and the client asked for the same page again.

**Fix.** At each check `ReplyWriter` fills the socket and sees how much of its queue has gone. Each kB wins back a second of the time that has passed. It has to fill the socket itself, since the kernel asks for more only when a
third of its buffer is free. A client that takes nothing is cut off about as soon as before.

Smaller pages in the commands lost: downloads have no pages, and other clients would keep the fault.

**Cost.** A client that reads at 1 kB/s holds its answer's memory until it is through, within its token's share. Nothing is added to a write.

**Test.** `ConnectionTest.aClientThatKeepsTakingItsAnswerIsNotCutOff`. `slowClientsAreCutOff` holds the other side.
