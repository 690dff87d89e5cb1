// Nodes and Raft groups.

import { createCard, createHeading, createText } from "./elements.js";
import { formatCount, formatIdentifier } from "./format.js";
import { createTable } from "./table.js";

const SEVERITY_BY_STATE = { up: "good", healthy: "good", down: "bad", waiting: "bad" };

const getSeverity = (state) => SEVERITY_BY_STATE[state] ?? "warning";
const createStateLabel = ({ state }) => createText(getSeverity(state), formatIdentifier(state));
const formatNodeName = ({ id }, status) => `Node ${id}${id === status.dispatcher_head ? " ★" : ""}`;

export function describeCluster({ status: { nodes, groups } }) {
  const upCount = nodes.filter((node) => node.state === "up").length;
  const healthyCount = groups.filter((group) => group.state === "healthy").length;
  const detail =
    `${upCount} of ${nodes.length} nodes up; ` +
    `${healthyCount} of ${groups.length} groups healthy.`;
  const headlessCount = groups.filter((group) => group.head === null).length;
  if (headlessCount) {
    return [`${formatCount(headlessCount, "group")} without a head`, detail, "bad"];
  }
  const isDegraded = healthyCount < groups.length || nodes.some((node) => node.state === "down");
  return isDegraded ? ["Degraded", detail, "warning"] : ["Healthy", detail, "good"];
}

export function createClusterView() {
  const nodes = createTable({
    Node: (node) => node.name,
    State: createStateLabel,
    Site: (node) => node.site,
    Heads: (node) => node.head_count,
    Replicas: (node) => node.replica_count,
    Process: (node) => node.pid ?? "–",
    URL: (node) => node.url,
  });
  const groups = createTable({
    Group: (group) => group.id,
    Role: (group) => group.role,
    State: createStateLabel,
    Head: (group) => (group.head === null ? "none" : `Node ${group.head}`),
    Epoch: (group) => group.epoch,
    "Replicas on nodes": (group) => group.replicas.join(", "),
    Detail: (group) => group.detail,
  });
  const isHealthy = (group) => group.state === "healthy";
  return {
    elements: [
      createCard("from-status", createHeading("Nodes", "★ heads the dispatcher"), nodes.element),
      createCard("from-status", createHeading("Groups", "unhealthy first"), groups.element),
    ],
    render({ status }) {
      nodes.setItems(status.nodes.map((node) => ({ ...node, name: formatNodeName(node, status) })));
      groups.setItems(status.groups.toSorted((left, right) => isHealthy(left) - isHealthy(right)));
    },
  };
}
