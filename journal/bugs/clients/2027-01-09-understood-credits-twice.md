# After *Understood*, the console entered an unanswered credit twice

**Found by** the independent check of users' tools, made by a model, in Chromium behind haproxy.

**The promise.** `console.md`: of an entry and its repeat "only one of the two is stored". The page itself says "Enter it again; it counts once".

**How it showed.** A node was paused as a credit of 80 USD reached it. After a reload, another node's page said that the entry "is not stored so far. Enter it again; it counts once",
beside a button *Understood*. That was pressed, and the credit was entered again, with no warning in the confirmation. When the node went on, it stored the first, so the advertiser had 160 USD.
It showed in two runs of two. Without the press, one credit was stored.

**Cause.** [The fix for stale words](../console/2027-01-09-console-misleads-after-a-lost-answer.md) gave both notices of `lostAnswerNotice` in `credit-entry.js` one button, whose `markSeen` forgets the id.
That is right for an entry that is stored. For one that still may be, the id is all that keeps the repeat from counting.

**Two tabs lose the id too.** Each case was run once, behind a proxy that held a request or lost its answer.

- Both tabs have a confirmation open for one advertiser, so each has drawn an id. The first's credit gets no answer. The second's `markSent` replaces that id, and its `markSeen` deletes the key.
  After a reload the first tab has no notice, and its repeat is a second credit. The confirmation warns of that only if the first try is stored by then.
- A tab still says "Enter it again; it counts once" after another tab has done so. Its repeat is a second credit, of which the confirmation does warn.

**Fix.** An id is forgotten only once it is known to be stored. For one that is not, the button only hides the words, which come back if it is stored later.
Each id has its own key in local storage, with its amount, so that a repeat finds its own among several. A page keeps the ids that it has told of, and looks again after the confirmation.

**What lost.** No button on that notice: an entry that was given up would be shown for ever. One id for an advertiser, drawn after the confirmation: the second tab's different entry would then use up the first's id. Neither was built.

**Tests.** Four in `ConsoleMoneyTest`, in Chromium: `aTryThatIsNotStoredSoFarKeepsItsIdOnceThatIsUnderstood`, and three with two tabs. All failed before. The check's script passes, also with `--control`.
