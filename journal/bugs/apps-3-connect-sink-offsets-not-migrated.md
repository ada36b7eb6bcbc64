# The documented migration did not move the offsets of Connect's sinks

**Found by** a tester (a model). A sink wrote its whole topic again after the migration.

**Cause.** MirrorMaker's default excludes the groups `connect-.*`, and likewise the topics `.*\.replica`.

**Fix.** The files of both pages override both exclusions. Whatever the file says, MirrorMaker omits names that start with `__` or `.`, and the migration's policy renames those that end
in `heartbeats`. `runflat mirror check` lists these topics.

**Tests.** `MigrationIT` has such a group and such topics. The group of `SecondSiteIT` is now named `connect-billing`. No cost.
