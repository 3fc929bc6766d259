# An hour of short rounds

No test ran long enough to show a slow leak. The `soak` scenario had a trend, but no verdict and no figures of clients.
