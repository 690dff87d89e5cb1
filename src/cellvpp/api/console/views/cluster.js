// Nodes and Raft groups.

import { createCard, createElement, createHeading, createTable, createText } from "../elements.js";
import { formatCount, formatIdentifier } from "../format.js";

const SEVERITY_BY_STATE = { up: "good", healthy: "good", down: "bad", waiting: "bad" };

const getSeverity = (state) => SEVERITY_BY_STATE[state] ?? "warning";
const createStateLabel = ({ state }) => createText(getSeverity(state), formatIdentifier(state));
const formatNodeName = ({ id }, status) => `Node ${id}${id === status.dispatcher_head ? " ★" : ""}`;

function createNodeCard(className, content) {
  const heading = createHeading("Nodes", "★ heads the dispatcher");
  return createCard(`from-status ${className}`, heading, content);
}

export function createNodeSummary() {
  const element = createElement("div", { className: "nodes scroll" });
  function createNode(node, status) {
    const detail = node.state === "up" ? formatCount(node.head_count, "head") : node.state;
    return createElement(
      "div",
      { className: `node ${getSeverity(node.state)}` },
      createElement("b", {}, formatNodeName(node, status)),
      createText("note", formatIdentifier(detail)),
    );
  }
  const render = (status) =>
    element.replaceChildren(...status.nodes.map((node) => createNode(node, status)));
  return { element: createNodeCard("span-4", element), render };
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
      createNodeCard("", nodes.element),
      createCard("from-status", createHeading("Groups", "unhealthy first"), groups.element),
    ],
    render({ status }) {
      nodes.setItems(status.nodes.map((node) => ({ ...node, name: formatNodeName(node, status) })));
      groups.setItems(status.groups.toSorted((left, right) => isHealthy(left) - isHealthy(right)));
    },
  };
}
