# W484: the changelog had no step for a deletion's new effect

**Found by** a model that ran a program for 0.3.0 against 0.4.0.

**How it showed.** The program sent one text to two people, and deleted one conversation. The other's copy was cancelled too.

**Cause.** That is intended, but only the API's page said so.

**Fix.** The changelog has the upgrade step. No code changed, so there is no test.
