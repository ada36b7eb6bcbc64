package io.runflat.testkit.fuzz;

import java.lang.reflect.Constructor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The static methods through which Jazzer runs a {@link FuzzTest}. Jazzer prescribes their names. */
public final class JazzerDriver {
    private static @Nullable FuzzTest target;

    private JazzerDriver() {}

    /** {@code arguments} are the target's class name and the corpus directory, which receives its seeds. */
    public static void fuzzerInitialize(String[] arguments) throws Exception {
        Constructor<? extends FuzzTest> constructor =
                Class.forName(arguments[0]).asSubclass(FuzzTest.class).getDeclaredConstructor();
        constructor.setAccessible(true);
        target = constructor.newInstance();
        List<byte[]> seeds = target.createSeeds();
        for (int index = 0; index < seeds.size(); index++) {
            Files.write(Path.of(arguments[1], "seed-" + index), seeds.get(index));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws Exception {
        Objects.requireNonNull(target).runInput(input);
    }
}
