# Group listings around a coordinator's move

A client sends ListGroups to each broker and concatenates the responses. If the broker that lists a group changes between two of
those requests, the group is listed twice or not at all. No request says which listing it belongs to.

## An attempt to refute that limit

The broker that *lists* a group need not be its coordinator, since every broker queries the coordinators anyway. The trial gave each
offsets partition to its first unfenced replica, by one changed condition in `ListingCoverage`. A handover then changes no response.

| Result in `ListingCoverageTest` | Cases |
|---|---|
| The omission after a late first request is gone | 1 |
| New duplicates, because the coordinator's listing history no longer describes the listing broker | 8 |

The duplicates could be removed by querying the listing broker's history too. The limit would remain: the listing broker must
change when it is fenced and when it returns, and those changes have the same two histories. A restart, the commonest cause of a
move, has two changes in either design. The second would come at the unfencing, when clients are least likely to know the broker.
The gain is confined to moves off a slow disk, so the code stays as it is and the limit is documented.
