# A look for free ports took them

**Found by** the system tests on a loaded machine. `LocalCluster.create` failed now and then with "port 26452 is in use", just after `Ports` had found that port free.

**Cause.** The look was a listener that was closed at once. A child process that another thread is starting holds a copy of each socket until it closes them, so the listener outlived the look, and the next look met it.
A look also met that of another thread or JVM, and could have failed a node's start.

| 20,000 looks at one free port | said "in use" |
|---|---|
| By listening | 0 |
| By listening, while three threads start processes | 8,750 |
| By binding only, with or without those | 0 |

**Fix.** The look binds with `SO_REUSEADDR` and doesn't listen. On Linux that fails where somebody listens, and keeps nobody from binding or listening.

**Test.** `LocalPortsTest`. Its two cases of a free port failed before. The failure of a whole system test was not provoked again.
