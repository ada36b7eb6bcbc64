package io.runflat.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CleanupTest {
    @Test
    void runsEveryActionOnceInReverseOrderDespiteAFailure() {
        List<String> events = new ArrayList<>();
        Cleanup cleanup = new Cleanup(events::add);
        cleanup.addAction(() -> events.add("detach"));
        cleanup.addAction(() -> {
            throw new CommandException("unmount");
        });
        cleanup.addAction(() -> events.add("thaw"));
        cleanup.close();
        cleanup.close();
        assertThat(events).containsExactly("thaw", "Cleanup failed: unmount", "detach");
        assertThatThrownBy(() -> cleanup.addAction(events::clear)).isInstanceOf(CommandException.class);
    }
}
