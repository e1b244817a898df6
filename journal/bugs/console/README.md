# Bugs: the console

- [The console took the billing zone's rules from the browser](2027-01-07-browsers-zone-rules.md)
- [The console saved a proxy's sign-in page as an invoice](2027-01-07-console-saves-a-proxys-page.md)
- [The console showed false figures and states, or acted on another click](2027-01-07-console-says-what-is-false.md)
- [A rule from the console came back after its retraction](2027-01-07-consoles-rule-comes-back.md)
- [The console saved the end mark in a CSV file](2027-01-07-end-mark-in-the-consoles-file.md)
- [The console misstated what a rule voids](2027-01-07-rule-told-wrongly.md)
- [The console could not retract a recent void of a click over 62 days old](2027-01-08-console-old-click.md)
- [The console did not say that an old click was still void](2027-01-08-console-unlisted-void.md)
- [The console showed other amounts than those that count, and misleading words](2027-01-09-console-shows-other-amounts.md)
- [The console entered a credit twice](2027-01-09-k107-console-credits-twice.md)
- [After a credit's answer was lost, the console showed stale words](2027-01-09-console-misleads-after-a-lost-answer.md)
- [The console let an earlier credit pass for a new one](2027-01-10-console-hides-a-refused-credit.md)
- [The console entered a credit twice after a third unanswered amount](2027-01-10-console-credits-twice-after-a-third-amount.md)
