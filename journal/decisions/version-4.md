# Version 4, explicit tags and module boundaries

## Problem

Several changes of formats and messages were about to land at once. `MessageCodec` derived enum codes from the order of the
constants, so a merge of two appended constants could silently change stored data. `controller` and `controller-client` shared a
package prefix, so the module test could not see that `cli` used the controller's placement code.

## Decisions

- The format, the protocol and the cluster all get version 4, and each feature gates on its own named constant. A reader of
  a condition sees which feature it protects, and a later release can find and delete it.
- Enum constants carry the same `@WireTag` as the records of a sealed interface. The tags equal the former ordinals, so no byte changed. A
  field in each enum was the alternative; it needs a constructor and a lookup per enum, 21 times.
- `spec/schema.txt` lists every derived format, and `SchemaTest` compares it with the declarations. A reordered or retyped
  component now shows in review. Protobuf would give that too, but the old reader would have to stay beside it.
- `WireTag` lives in `common`, not in `common.codec`: `DirectoryHealth` has tags, and the codec throws `common`'s exception, so the
  first attempt had a package cycle.
- The renames changed identifiers and comments only. Log messages, metric names and JSON keys are interfaces, and stay.
