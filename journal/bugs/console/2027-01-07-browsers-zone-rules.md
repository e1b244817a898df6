# The console took the billing zone's rules from the browser

**Found by** the independent check of the clients, made by a model.

**How it showed.** The JDK and Chromium disagree about 2027 in eleven zones. With `America/Vancouver`, a rule that was typed for one day voided an hour of the day before. With `UTC+8`, a name that browsers
don't know, no page could be shown at all.

**Cause.** A cluster fixes its zone's offsets when it is created, and the console asked the browser for them by name. CSV downloads asked the node's JDK.

**Fix.** Both use the cluster's own offsets, which the console reads from `/v1/zone`. My first fix only rewrote `UTC+08:00` for browsers, and the check's next find showed the real cause.

**Left.** Where the clocks move by half an hour, the row of that hour opens a page for another range, which that page names.

**Tests.** `ConsoleTruthTest.timesFollowTheClustersZoneRulesAndNotTheBrowsers` and `aBillingZoneThatIsAnOffsetIsShown`.
