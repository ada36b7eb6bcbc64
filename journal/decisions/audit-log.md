# The audit log

## Problem

A retention cut, a topic deletion and a cluster-wide ACL grant left one log line, without a principal. Denials shared the log's
rate limit and its queue, and disappeared at level WARN.

## Options

None was chosen by a measurement.

| Option | Why not, or why |
|---|---|
| A call in each handler | A new API can forget it |
| Only on brokers, comparing the image before and after a request | A concurrent change is attributed to the wrong principal, and `runflat` commands bypass the brokers |
| Only on the controller | It sees neither denials nor changes of groups |
| The caller in the metadata entry, printed by each node that applies it | Survives any crash, but every replay prints it again, and brokers would store client addresses |
| An internal topic | Unavailable in the outages in which operators force elections |
| **Requests where they arrive, and values where they are written** | Chosen. `InFlightRequest` and `Controller` see every request, and `MetadataWriter` every record. Each has a list of exemptions, so a new API or record is audited by default |

## Details

- A `change` is printed before its commit. The followers can commit an entry after its leader has crashed, and a change without a
  line is worse than a line without a change. The `request` line has the final outcome.
- Messages are read by reflection, because Kafka's JSON converters need Jackson and print salted passwords. Secrets are hidden by
  rule: all bytes, and the value of any setting that Runflat does not know. A list of secret names would miss a misspelled one.
- `JsonLine` does not use Gson: it stops reading a request when a field is full, and `common` has no JSON dependency.
- Truncation alone would let a client hide a group's deletion behind padding, so successful results continue in further lines.
- Events bypass Logback, whose level an administrator can change and whose queue any client can fill.
- The first version took every DeleteRecords request at the controller for an operator's. Leaders also send it for retention, which
  printed 1,000 lines in 100 s on 60 brokers. It is now audited only when a broker forwards it for a client.
- An offset reset and the commit of a consumer with `assign()` are the same request. Recording all would flood the log, so only a
  connection's first commit to a group is recorded.

## Checks on processes

Three brokers on four shared cores, while one admin client changed `retention.ms` in a loop:

| Run | Result |
|---|---|
| Four clients send 50,968 denied DeleteTopics requests in 15 s | Of their 101,936 events, 400 are printed and 101,536 counted. All 256 changes have their line |
| Failing DeleteTopics requests for 30 s, a producer, and SIGKILL of the active controller | All 279 acknowledged changes have their line. So has the one whose request ended with `unknown` |
