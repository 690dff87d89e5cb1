// Nodes and Raft groups.

import { createCard, createHeading, createText } from "./elements.js";
import { formatCount, formatIdentifier } from "./format.js";
import { createModelCard } from "./model.js";
import { createTable } from "./table.js";

const SEVERITY_BY_STATE = { up: "good", healthy: "good", down: "bad", waiting: "bad" };

const getSeverity = (state) => SEVERITY_BY_STATE[state] ?? "warning";
const createStateLabel = ({ state }) => createText(getSeverity(state), formatIdentifier(state));
const formatNodeName = ({ id }, status) => `Node ${id}${id === status.dispatcher_head ? " ★" : ""}`;

export function describeCluster({ status: { nodes, groups, load_shedding }, model }) {
  const upCount = nodes.filter((node) => node.state === "up").length;
  const healthyCount = groups.filter((group) => group.state === "healthy").length;
  const detail =
    `${upCount} of ${nodes.length} nodes up; ` +
    `${healthyCount} of ${groups.length} groups healthy.` +
    (model ? ` Model version ${model.version}.` : "");
  const headlessCount = groups.filter((group) => group.head === null).length;
  if (headlessCount) {
    return [`${formatCount(headlessCount, "group")} without a head`, detail, "bad"];
  }
  const isDegraded = healthyCount < groups.length || nodes.some((node) => node.state === "down");
  if (isDegraded) return ["Degraded", detail, "warning"];
  const overloadedCount = Object.values(load_shedding).filter((work) => work.length).length;
  if (overloadedCount)
    return [`${formatCount(overloadedCount, "node")} overloaded`, detail, "warning"];
  return ["Healthy", detail, "good"];
}

function describeShedWork({ shedWork }) {
  if (!shedWork) return "–";
  return shedWork.length
    ? createText("warning", shedWork.map(formatIdentifier).join(", "))
    : "none";
}

export function createClusterView({ store }) {
  const model = createModelCard(store);
  const nodes = createTable({
    Node: (node) => node.name,
    State: createStateLabel,
    "Slowed by overload": describeShedWork,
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
      model.element,
      createCard("from-status", createHeading("Nodes", "★ heads the dispatcher"), nodes.element),
      createCard("from-status", createHeading("Groups", "unhealthy first"), groups.element),
    ],
    render({ status }) {
      if (store.model) model.render();
      nodes.setItems(
        status.nodes.map((node) => ({
          ...node,
          name: formatNodeName(node, status),
          shedWork: status.load_shedding[node.id],
        })),
      );
      groups.setItems(status.groups.toSorted((left, right) => isHealthy(left) - isHealthy(right)));
    },
  };
}
