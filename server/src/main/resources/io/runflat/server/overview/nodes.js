// The sections about the state of nodes, disks and partitions. A severity is the class name ok, warning or critical.

import { createBar, createElement, createName, createNote, createSpan, createTable } from "./elements.js";
import {
  NO_VALUE, formatBytes, formatConstant, formatCount, formatDuration, formatIds, formatQuantity, formatRate,
} from "./format.js";

const MIN_STALL_MS = 1000;
const MIN_FREE_FRACTION = 0.1;
const MAX_PROBLEM_COUNT = 12;
const MAX_EXAMPLE_COUNT = 3;
const SEVERITIES = ["critical", "warning", "ok", "muted"];

function getFreeFraction(space) {
  return space.usableBytes / Math.max(1, space.capacityBytes);
}

function getDiskState(disk) {
  if (disk.health === "FAILED" || disk.health === "FULL") {
    return { severity: "critical", text: formatConstant(disk.health) };
  }
  if (disk.oldestOperationAgeMs >= MIN_STALL_MS) {
    return { severity: "critical", text: `stalled for ${formatDuration(disk.oldestOperationAgeMs)}` };
  }
  if (disk.health === "DEGRADED") {
    return { severity: "warning", text: "degraded" };
  }
  return disk.space && getFreeFraction(disk.space) < MIN_FREE_FRACTION
    ? { severity: "warning", text: "low on space" }
    : { severity: "ok", text: "healthy" };
}

/** Ignores the broker's disks. */
function getBrokerState(broker) {
  if (broker.drained) {
    return { severity: "muted", text: "drained" };
  }
  if (!broker.load && broker.healthy) {
    return { severity: "warning", text: "no data (0.3.0?)" };
  }
  if (!broker.load) {
    return { severity: "critical", text: broker.state === "fenced" ? "down" : "not responding" };
  }
  if (broker.state !== "serving") {
    return { severity: broker.state === "fenced" ? "critical" : "warning", text: broker.state };
  }
  return broker.impairment
    ? { severity: "warning", text: formatConstant(broker.impairment) }
    : { severity: "ok", text: broker.cordoned ? "cordoned" : "serving" };
}

function getControllerState(controller) {
  const isHealthy = controller.state === "active" || controller.state === "standby";
  const problemSeverity = controller.state === "unreachable" ? "critical" : "warning";
  return { severity: isHealthy ? "ok" : problemSeverity, text: controller.state };
}

function compareSeverities(first, second) {
  return SEVERITIES.indexOf(first.severity) - SEVERITIES.indexOf(second.severity);
}

function isProblem(state) {
  return state.severity === "critical" || state.severity === "warning";
}

function createState({ severity, text }) {
  return createSpan(`state ${severity}`, text);
}

function listPartitionProblems(partitions) {
  return [
    ["critical", "offline", partitions.offline],
    ["critical", "unable to commit", partitions.belowMinIsr],
    ["warning", "damaged", partitions.damaged],
    ["warning", "under-replicated", partitions.underReplicated],
  ]
    .filter(([, , selection]) => selection.count > 0)
    .map(([severity, condition, selection]) => ({
      severity,
      text: `${formatQuantity(selection.count, "partition")} ${condition}`,
      detail:
        selection.first.slice(0, MAX_EXAMPLE_COUNT).map(({ name, isr }) => `${name} (ISR ${formatIds(isr)})`).join(", ") +
        (selection.count > MAX_EXAMPLE_COUNT ? ", …" : ""),
    }));
}

/** The most severe come first. */
export function listProblems(overview) {
  const describeProblem = (subject, state, detail) => ({ ...state, text: `${subject}: ${state.text}`, detail });
  const problems = listPartitionProblems(overview.partitions);
  if (!overview.controllerActive) {
    problems.unshift({
      severity: "critical",
      text: "No active controller",
      detail: `Partitions and roles are as broker ${overview.brokerId} last knew them`,
    });
  }
  for (const controller of overview.controllers) {
    problems.push(describeProblem(`Controller ${controller.id}`, getControllerState(controller), controller.address));
  }
  for (const broker of overview.brokers) {
    const subject = `Broker ${broker.id}`;
    const exclusion = broker.load ? "" : "; the rates on this page exclude it";
    problems.push(describeProblem(subject, getBrokerState(broker), broker.address + exclusion));
    for (const disk of broker.load?.disks ?? []) {
      problems.push(describeProblem(`Disk of broker ${broker.id}`, getDiskState(disk), disk.path));
    }
    if (broker.load?.uploads?.storeAvailable === false) {
      problems.push(describeProblem(subject, { severity: "warning", text: "object store unavailable" }, broker.address));
    }
  }
  return problems.filter(isProblem).sort(compareSeverities);
}

export function renderProblems(overview) {
  const problems = listProblems(overview);
  return [
    problems
      .slice(0, MAX_PROBLEM_COUNT)
      .map((problem) => createElement("p", { class: "problem" }, createState(problem), createName(problem.detail))),
    problems.length > MAX_PROBLEM_COUNT && createNote(`and ${problems.length - MAX_PROBLEM_COUNT} more`),
  ];
}

function createNode(id, state, className = "") {
  return createElement("span", { class: `node ${state.severity} ${className}`, title: state.text }, id);
}

function createRack(title, nodes) {
  return createElement("div", { class: "rack" }, createElement("h3", {}, title), createElement("div", {}, nodes));
}

function sortByRack(brokers) {
  return brokers.toSorted((first, second) => (first.rack ?? "").localeCompare(second.rack ?? "", "en", { numeric: true }));
}

export function renderRacks(overview) {
  const controllers = overview.controllers.map((controller) =>
    createNode(controller.id, getControllerState(controller), controller.state === "active" ? "active" : ""),
  );
  const createBrokerNode = (broker) => {
    const diskProblems = (broker.load?.disks ?? []).map(getDiskState).filter(isProblem);
    return createNode(broker.id, [getBrokerState(broker), ...diskProblems].sort(compareSeverities)[0]);
  };
  return [
    createRack("Controllers", controllers),
    [...Map.groupBy(sortByRack(overview.brokers), (broker) => broker.rack)].map(([rack, brokers]) =>
      createRack(rack == null ? "Brokers without a rack" : createName(rack), brokers.map(createBrokerNode)),
    ),
  ];
}

function createSpace(space) {
  const freeFraction = getFreeFraction(space);
  return createSpan(
    "space",
    createBar([freeFraction < MIN_FREE_FRACTION ? "warning" : "muted", 1 - freeFraction]),
    `${formatBytes(space.usableBytes)} free (${Math.floor(100 * freeFraction)}%)`,
  );
}

function createBrokerCells(broker) {
  return [
    createElement("b", { title: broker.address }, broker.id),
    broker.rack == null ? NO_VALUE : createName(broker.rack),
    createState(getBrokerState(broker)),
    `${formatCount(broker.leaderCount)} / ${formatCount(broker.replicaCount)}`,
    broker.load ? formatCount(broker.load.connectionCount) : NO_VALUE,
    formatRate(broker.load?.rate?.producedBytesPerSecond),
    formatRate(broker.load?.rate?.fetchedBytesPerSecond),
    formatDuration(broker.load?.produceP99Ms),
  ];
}

function createDiskCells(disk) {
  return [
    createSpan("name path", createElement("bdi", { title: disk.path }, disk.path)),
    createState(getDiskState(disk)),
    formatDuration(disk.walP99Ms),
    createSpan(disk.stallCount > 0 ? "warning" : "muted", formatCount(disk.stallCount)),
    disk.space ? createSpace(disk.space) : NO_VALUE,
  ];
}

export function renderBrokers(overview) {
  const brokerColumns = [
    ["Broker"], ["Rack", "short"], ["State"], ["Leaders / replicas", "number"], ["Connections", "number"],
    ["Produced", "number"], ["Fetched", "number"], ["Produce p99", "number"],
  ];
  const diskColumns = [["Disk", "fill divider"], ["State"], ["Write p99", "number"], ["Stalls", "number"], ["Space"]];
  const rows = sortByRack(overview.brokers).flatMap((broker) =>
    (broker.load?.disks.map(createDiskCells) ?? [diskColumns.map(() => NO_VALUE)]).map((diskCells, index) => [
      ...(index === 0 ? createBrokerCells(broker) : brokerColumns.map(() => "")),
      ...diskCells,
    ]),
  );
  return [
    createTable([...brokerColumns, ...diskColumns], rows),
    createNote("A stall is a file operation above 1 s since the broker's start. Percentiles are estimated from histogram buckets."),
  ];
}
