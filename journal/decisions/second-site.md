# Failover to a second site

A cluster survives the loss of a rack, but the manual had no procedure for the loss of a site. The requirements were: no record
loops, no consumer skips a mirrored record, and a known result for records that the lost primary had not mirrored.

| Option | For | Against |
|---|---|---|
| `IdentityReplicationPolicy`, one direction at a time, as in the migration | Applications keep one topic name, and keys stay in order | Two directions loop. Failback must empty the old primary and copy everything, so its unmirrored records need a manual export. The secondary must then be emptied too. Not built |
| **The default policy, both directions** | The prefix prevents loops. Unmirrored records arrive when the primary returns. Nothing is deleted | Consumers subscribe to a pattern, and there is no order between a topic and a copy |

Two settings follow from how MirrorMaker translates offsets.

- It translates no offset below its first offset sync. The migration resets such groups to the earliest offset beforehand, which a
  failover cannot do without discarding the translated offsets. Hence `auto.offset.reset=earliest`.
- Without exactly-once support, a restart copies from the last stored source offset. Suppose the copy has 0 to 100 and then 50 to 70
  when the primary fails. A group at 60 is translated into the second run, and skips 71 to 100. This case is derived, not reproduced.
  The price of exactly-once support is a transaction marker at each partition's end, so the lag settles at 1 instead of 0.

`SecondSiteIT` kills MirrorMaker shortly before the primary, so that unmirrored records exist in every run.
