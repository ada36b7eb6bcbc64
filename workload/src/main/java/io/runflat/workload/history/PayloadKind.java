package io.runflat.workload.history;

/** What follows the header of a value. The names are the values of {@code --payload}. */
public enum PayloadKind {
    /** Random hexadecimal text, without repeated strings. */
    random,
    /** A JSON document with consecutive readings of one vehicle. */
    json,
    /** The same readings in the wire format of Protocol Buffers. */
    binary
}
