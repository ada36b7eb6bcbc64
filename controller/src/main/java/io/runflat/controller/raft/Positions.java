package io.runflat.controller.raft;

import io.runflat.control.log.MetadataLog.Position;
import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Raft's ordering of log positions: by term, then by index. */
final class Positions {
    static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

    private Positions() {}

    static boolean isAtLeast(Position position, Position minimum) {
        return ORDER.compare(position, minimum) >= 0;
    }

    static Position getHigher(Position first, Position second) {
        return isAtLeast(first, second) ? first : second;
    }

    static Position getLower(Position first, Position second) {
        return isAtLeast(first, second) ? second : first;
    }

    static Position fromTermIndex(@Nullable TermIndex termIndex) {
        return termIndex == null ? Position.NONE : new Position(termIndex.getTerm(), termIndex.getIndex());
    }
}
