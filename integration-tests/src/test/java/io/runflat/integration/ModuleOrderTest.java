package io.runflat.integration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModuleOrderTest {
    /** A module may depend only on those after it. */
    private static final List<String> MODULES = List.of(
            "cli",
            "server",
            "kafka",
            "groups",
            "coordinator",
            "replication",
            "lifecycle",
            "controller",
            "control",
            "placement",
            "metadata",
            "storage",
            "objectstore",
            "transport",
            "common");

    private static final List<String> TOOL_MODULES = List.of("bench", "workload", "local");

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.runflat");

    @Test
    void dependenciesPointDownTheModuleList() {
        for (int index = 1; index < MODULES.size(); index++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(toPackages(MODULES.subList(index, index + 1)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(toPackages(MODULES.subList(0, index)))
                    .check(PRODUCT);
        }
    }

    @Test
    void onlyServerDependsOnTheController() {
        noClasses()
                .that()
                .resideOutsideOfPackages(toPackages(List.of("server", "controller")))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.runflat.controller..")
                .check(PRODUCT);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.runflat.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kafka.connection", "replication.leader", "storage.log"})
    void classesOfTheLargestPackagesHaveNoCycles(String packageName) {
        SliceAssignment byTopLevelClass = new SliceAssignment() {
            @Override
            public SliceIdentifier getIdentifierOf(JavaClass type) {
                return type.getPackageName().equals("io.runflat." + packageName)
                        ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                        : SliceIdentifier.ignore();
            }

            @Override
            public String getDescription() {
                return "the top-level classes of " + packageName;
            }
        };
        slices().assignedFrom(byTopLevelClass).should().beFreeOfCycles().check(PRODUCT);
    }

    /** The exceptions are the entry point and the benchmark that speaks the controller's protocol. */
    @Test
    void toolsReachTheProductOnlyAsAClient() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(TOOL_MODULES))
                .and()
                .resideOutsideOfPackage("io.runflat.bench.controller")
                .and()
                .doNotHaveSimpleName("BenchCommand")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages(MODULES))
                .check(PRODUCT);
    }

    @Test
    void nodesAndOperatorCommandsUseNoLoadGenerator() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(MODULES))
                .and()
                .haveNameNotMatching("io.runflat.cli.DemoCommand.*")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.runflat.bench..", "io.runflat.workload..")
                .check(PRODUCT);
    }

    @Test
    void onlyKafkaAndToolsUseKafkaTypes() {
        noClasses()
                .that()
                .resideOutsideOfPackages(toPackages(TOOL_MODULES))
                .and()
                .resideOutsideOfPackage("io.runflat.kafka..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.kafka..")
                .check(PRODUCT);
    }

    @Test
    void simulatedCodeUsesNoSocketsOrThreads() {
        String[] simulatedPackages = toPackages(List.of(
                "server.node",
                "groups",
                "coordinator",
                "replication",
                "lifecycle",
                "controller",
                "control",
                "placement",
                "metadata",
                "storage"));
        noClasses()
                .that()
                .resideInAnyPackage(simulatedPackages)
                .and()
                .resideOutsideOfPackage("io.runflat.controller.raft..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty.channel..", "io.runflat.transport.netty..", "java.net..")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAnyPackage(simulatedPackages)
                .and()
                .resideOutsideOfPackage("io.runflat.controller.raft..")
                .and()
                .doNotHaveSimpleName("LocalFileSystem")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .check(PRODUCT);
    }

    private static String[] toPackages(List<String> modules) {
        return modules.stream().map(module -> "io.runflat." + module + "..").toArray(String[]::new);
    }
}
