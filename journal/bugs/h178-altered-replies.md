# H178: colluders altered replies without causing narrow fetches

**Found by** a model that studied wider fetches. A client tolerated 58 wrong shares, which assumed that all 500 key holders reply. Of 450 repliers, 55
colluders can move a reply to another codeword with 54 wrong shares, and 100 with 9. With at most 341 honest repliers, no share is wrong. That
blocked reading, and leaked nothing.

**Fix.** Replies count the agreeing shares, and [canaries](../../docs/protocol/reading.md#altered-replies) cover what counts cannot show. In
`altered_replies`, 3 of 15 servers collude from round 2 on, against 6 clients.

| repliers | gateways report | first narrow fetch |
|---|---|---|
| 14 | 2 wrong shares, which the old rule tolerated | Round 5 |
| 12 | No wrong share | Round 18 |

| question | rejected | why | built |
|---|---|---|---|
| Which wrong shares are evidence? | Any, while fewer than q + t agree | About 448 of 500 servers reply. With 7 late, one faulty server would triple the cost of all polls. | Over t / 20. Canaries detect the rest. |
| Which dummies are tested? | All | The verdict would reveal whether the altered column has mail. | One that is forced at a random column |
| When? | Always in 1 of 16 fetches | It would delay 1% of the cells while the counts already prove them correct. | After 8 unverified replies, and in every fetch after the first evidence |
| How is evidence weighed? | +1 and -1 | Altering one half, or one column, would never reach three votes. | +12, against -4 for a verified reply and -1 for a zero canary |
| When do narrow fetches end? | With the first clean reply | Servers that alter only wide fetches would spoil every second one, and so always the same half. | After 32 |

**Cost.** Three rounds of wrong shares now cause 32 rounds of narrow fetches. While replies are unverified, gateways that forge evidence in over 1 of 13
fetches cause them too. As many servers could do that with wrong shares.

**A wrong guess.** The first test had 20 servers, and its narrow fetches were altered too. At that size a narrow fetch equals a wide one, which
corrects t shares only if all servers reply.
