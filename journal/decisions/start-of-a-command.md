# The start of a command

A command took about 2 s, nearly all of it to load and link 4,000 classes. The goal was half a second.

| where the JVM's cache comes from | |
|---|---|
| Shipped in the archive | It fits only one build of one JDK |
| Beside the jars, from `prime` | Not for a read-only installation, and not by default |
| `-XX:+AutoCreateSharedArchive` | The first run pays as it exits, and concurrent ones write the same file |
| Recorded from the user's first command | It fits only that command, and the JVM prints to its output |
| **A rehearsal in the background, kept in the user's cache folder** | Chosen. A folder is the lock, a rename installs it, and the name holds the JDK's and the jars' sizes, times and inodes |

`status`, old and new in turn on an overloaded machine: 2.95, 3.32, 3.10, 3.13 and 3.05 s before, and **1.56, 1.65, 1.60, 1.70 and 1.59 s** now. In a calmer minute it took 0.75 s.
It was not timed on a quiet machine, so half a second is not shown.

- **One class of Bouncy Castle cost a third of the gain.** With any in the cache, each start checks the signed jar, and Netty's TLS server loads some. The rehearsal now runs without those jars, which come last on the class path.
- A plain archive of classes (`-Xshare:dump`) was a little quicker than the ahead-of-time cache while that still had the signed jar. They were not compared again.
- Cached adapters made no difference, so the cache has no machine code.
- **What is left:** picocli is compiled for Java 5, so its 170 classes can't be cached, and its reflection runs cold. By the times of class initialization, that is a third of a start. Jackson's and Netty's set-up are a sixth each, and Jackson's now runs beside picocli's.
