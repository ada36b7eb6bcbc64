package io.runflat.bench.rig;

import io.runflat.local.Cleanup;
import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.SystemCommands;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides a CPU list: the brokers in order, then one shared CPU per controller, and the rest for the generator. */
record CpuPlan(List<Integer> cpus, int brokerCount, int coresPerBroker, int controllerCount) {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");
    private static final String ALLOWED_CPUS_KEY = "Cpus_allowed_list:";

    CpuPlan {
        long requiredCount = (long) brokerCount * coresPerBroker + controllerCount + 1;
        if (cpus.size() < requiredCount) {
            throw new CommandException("--cpus has " + cpus.size() + " CPUs, but " + brokerCount + " brokers of "
                    + coresPerBroker + " cores, " + controllerCount + " controllers and the generator need at least "
                    + requiredCount);
        }
    }

    /** Pins the nodes from their next start, and this process until {@code cleanup} closes. */
    static void pinProcesses(
            String cpuList, int coresPerBroker, LocalCluster cluster, ClusterOptions options, Cleanup cleanup) {
        List<Integer> brokerIds = cluster.getBrokerIds();
        List<Integer> controllerIds = cluster.getControllerIds();
        CpuPlan plan = new CpuPlan(parseCpuList(cpuList), brokerIds.size(), coresPerBroker, controllerIds.size());
        brokerIds.forEach(nodeId -> options.setCpuList(nodeId, plan.getBrokerCpus(brokerIds.indexOf(nodeId))));
        controllerIds.forEach(nodeId -> options.setCpuList(nodeId, plan.getControllerCpus()));
        cleanup.acquireResource(CpuPlan::readAllowedCpuList, CpuPlan::pinOwnProcess);
        pinOwnProcess(plan.getGeneratorCpus());
    }

    /** Parses the kernel's list format, such as {@code 0-7,16}. */
    static List<Integer> parseCpuList(String text) {
        return Pattern.compile(",")
                .splitAsStream(text)
                .flatMap(range -> parseRange(range).boxed())
                .distinct()
                .toList();
    }

    static String readAllowedCpuList() {
        return LocalFiles.readText(Path.of("/proc/self/status"))
                .lines()
                .filter(line -> line.startsWith(ALLOWED_CPUS_KEY))
                .map(line -> line.substring(ALLOWED_CPUS_KEY.length()).strip())
                .findFirst()
                .orElseThrow(() -> new CommandException("/proc/self/status has no " + ALLOWED_CPUS_KEY));
    }

    String getBrokerCpus(int brokerIndex) {
        return formatCpus(brokerIndex * coresPerBroker, (brokerIndex + 1) * coresPerBroker);
    }

    String getControllerCpus() {
        return formatCpus(brokerCount * coresPerBroker, brokerCount * coresPerBroker + controllerCount);
    }

    String getGeneratorCpus() {
        return formatCpus(brokerCount * coresPerBroker + controllerCount, cpus.size());
    }

    private String formatCpus(int fromIndex, int toIndex) {
        return cpus.subList(fromIndex, toIndex).stream().map(Object::toString).collect(Collectors.joining(","));
    }

    private static void pinOwnProcess(String cpuList) {
        Object[] command = {
            "taskset",
            "--all-tasks",
            "--pid",
            "--cpu-list",
            cpuList,
            ProcessHandle.current().pid()
        };
        try {
            SystemCommands.runCommand(command);
        } catch (CommandException e) {
            // taskset fails if a thread exits between being listed and being pinned.
            SystemCommands.runCommand(command);
        }
    }

    private static IntStream parseRange(String range) {
        Matcher matcher = RANGE.matcher(range);
        if (!matcher.matches()) {
            throw new CommandException("--cpus must be a list such as 0-7,16, but contains '" + range + "'");
        }
        int first = Integer.parseInt(matcher.group(1));
        return IntStream.rangeClosed(first, matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2)));
    }
}
