# Keys were stored unencrypted without a choice

**Found** by a model that reviewed release 0.5.0: `client init` without a terminal stored unencrypted keys, with only a remark. So did `network create`.
`client backup` and `client restore` did so for every client without a passphrase, even if `QPOST_PASSPHRASE` was set.

**Fix.** All four commands take their passphrase from `ProtectionArgs::choose_passphrase`, which returns none only by the user's choice. A supplied
passphrase or a terminal takes precedence over `QPOST_NO_PASSPHRASE`, so a variable that a profile has kept disables no protection.

**Rejected.** Letting a backup inherit its client's choice. A client of an earlier release may never have made one, and a backup is meant to leave the device.

**Unchanged.** `passphrase --remove` is a choice. The page always requires a passphrase. `localnet` and the demo create their keys through the library. The keys of
servers, and the limited credentials of `authorize-monitor` and `authorize-revoker`, are for unattended machines.

**Tests.** `unencrypted_keys.rs`.
