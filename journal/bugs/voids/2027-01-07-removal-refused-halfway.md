# The rule on zones refused a removal of several nodes halfway

**Found by** the independent check of the latest fixes, made by a model.

**How it showed.** On seven nodes in zones a b c a b c a, `nodes remove 5 6 7` removed node 5 for good and was then refused, although the four that would stay survive any zone.

**Cause.** The command checked only the count beforehand, and sent one id at a time. The cluster judged the zones after each.

**Fix.** `POST /v1/nodes/remove` takes all ids, and makes one change of the roster, which is judged by its end. In format version 1, which has neither that message nor the rule on zones, the command
still sends one id at a time.

**Cost.** A new route and a new message of format version 2.

**Test.** `SizingTest.aRemovalOfSeveralIsJudgedByItsEnd`.
