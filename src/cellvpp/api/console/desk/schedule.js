// The schedule of blocks, and the reserve. Each change names the version that the user saw, so it
// cannot undo another.

import { createOutcome } from "../actions.js";
import {
  createButton,
  createCard,
  createElement,
  createHeading,
  createSelect,
  createText,
  createToolbar,
  updateChildren,
} from "../elements.js";
import { formatDateTime, formatMw, formatMwh, formatTime } from "../format.js";
import { parseNumber, parsePowerMw, parseReserveMwh } from "../parse.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";
import { describeExcess, getEndMs } from "./capacity_check.js";
import { SCHEDULE_PATH, TARGET_KINDS } from "./reports.js";

const DURATION_RANGE_MINUTES = [5, 48 * 60];

function describePower(block) {
  const kind = Object.keys(TARGET_KINDS).find((key) => block[key] != null);
  const reserve = block.minimum_stored_mwh == null ? "" : `, keep ${block.minimum_stored_mwh} MWh`;
  return `${TARGET_KINDS[kind]} ${formatMw(block[kind])}${reserve}`;
}

const summarizeBlock = (block) =>
  `${describePower(block)} from ${formatDateTime(block.starts_at)} to ${formatDateTime(getEndMs(block))}`;

function createFields() {
  const createInput = (type, properties) =>
    createElement("input", { type, autocomplete: "off", ...properties });
  return {
    start: createInput("datetime-local", { step: 1 }),
    duration: createInput("text", { required: true, inputMode: "decimal" }),
    ramp: createInput("text", { inputMode: "decimal", placeholder: "0" }),
    kind: createSelect("Kind of block", TARGET_KINDS),
    power: createInput("text", { required: true, placeholder: "MW" }),
    blockReserve: createInput("text", { placeholder: "MWh" }),
    reserve: createInput("text", { required: true, placeholder: "MWh", ariaLabel: "Reserve in MWh" }),
  };
}

export function createScheduleCards(store) {
  const [outcome, fields] = [createOutcome(), createFields()];
  const notice = createElement("div", {});
  const isRunning = (block) => Date.parse(block.starts_at) <= store.serverTimeMs;
  let shown = null;

  /** `createBody` gives the request's body at the time of the confirmation. */
  function confirmChange(question, label, { version }, createBody) {
    outcome.confirmAction(question, label, async () => {
      const path = `${SCHEDULE_PATH}?read_version=${version}`;
      await store.api.sendOnce("PUT", path, createBody()).finally(() => query.reload());
      return "The schedule was changed.";
    });
  }

  /** Replacing the blocks also confirms them, so the question must say so. */
  function confirmBlocks(question, label, schedule, listBlocks, terms = {}) {
    const resumes = schedule.is_confirmed ? "" : " The other blocks will then run again.";
    confirmChange(question + resumes, label, schedule, () => ({ ...terms, blocks: listBlocks() }));
  }

  function createRemovalButton(block) {
    const [schedule, summary] = [shown, summarizeBlock(block)];
    const others = schedule.blocks.filter((other) => other !== block);
    const label = isRunning(block) ? "Cancel block" : "Remove";
    const button = createButton(label, () =>
      confirmBlocks(`${label}: ${summary}?`, "Confirm removal", schedule, () => others),
    );
    button.dataset.version = schedule.version; // so that the table replaces an outdated button
    return Object.assign(button, { ariaLabel: `${label} ${summary}` });
  }

  function submitForm(event) {
    event.preventDefault();
    if (!shown) return outcome.showError("Not added: the schedule has not been read.");
    let terms;
    try {
      terms = { [fields.kind.value]: parsePowerMw(fields.power.value) };
      const { duration, ramp } = fields;
      terms.duration_s =
        60 * parseNumber(duration.value, "a number of minutes", ...DURATION_RANGE_MINUTES);
      terms.ramp_s = parseNumber(ramp.value || "0", "a ramp in seconds", 0, terms.duration_s);
      const reserve = fields.blockReserve.value;
      if (reserve.trim()) terms.minimum_stored_mwh = parseReserveMwh(reserve);
    } catch (error) {
      return outcome.showError(`Not added: ${error.message}`);
    }
    const [schedule, start] = [shown, fields.start.value];
    const createBlock = () => ({ ...terms, starts_at: new Date(start || store.serverTimeMs).toJSON() });
    const excess = describeExcess(store.capacity, null, terms);
    const question = `Add: ${summarizeBlock(createBlock())}? ${excess}`.trim();
    confirmBlocks(question, "Confirm block", schedule, () => [...schedule.blocks, createBlock()]);
  }

  function submitReserve(event) {
    event.preventDefault();
    if (!shown) return outcome.showError("Not set: the schedule has not been read.");
    let reserveMwh;
    try {
      reserveMwh = parseReserveMwh(fields.reserve.value);
    } catch (error) {
      return outcome.showError(`Not set: ${error.message}`);
    }
    const stored = store.capacity ? ` They hold ${formatMwh(store.capacity.stored_mwh)}.` : "";
    const question = reserveMwh
      ? `Keep ${reserveMwh} MWh in the batteries?${stored}`
      : "Remove the reserve?";
    const [schedule, terms] = [shown, { minimum_stored_mwh: reserveMwh }];
    confirmBlocks(question, "Confirm reserve", schedule, () => schedule.blocks, terms);
  }

  function describeState(block) {
    if (!shown.is_confirmed) return createText("bad", "unconfirmed");
    return isRunning(block) ? createText("good", "running") : "scheduled";
  }

  function renderSchedule(schedule) {
    shown = schedule;
    store.updateSchedule(schedule);
    table.setItems(schedule.blocks);
    const notices = [];
    if (!schedule.is_confirmed) {
      const text = "No block runs after a restore or a recovery, until you confirm the schedule.";
      notices.push(createElement("p", { className: "bad" }, text));
    }
    if (schedule.committed_until) {
      const text = `Polled homes may hold a removed block until ${formatTime(schedule.committed_until)}.`;
      notices.push(createElement("p", { className: "warning" }, text));
    }
    if (schedule.minimum_stored_mwh) {
      const text = `Batteries keep ${schedule.minimum_stored_mwh} MWh, unless a block has its own reserve.`;
      notices.push(createElement("p", { className: "note" }, text));
    }
    updateChildren(notice, ...notices);
    resumeButton.hidden = schedule.is_confirmed;
    clearButton.hidden = schedule.blocks.length === 0;
  }

  const mayDispatch = () => store.permissions.includes("dispatch");
  const table = createTable(
    {
      Start: (block) => formatDateTime(block.starts_at),
      End: (block) => formatDateTime(getEndMs(block)),
      Power: describePower,
      Ramp: (block) => (block.ramp_s ? `${block.ramp_s} s` : "none"),
      State: describeState,
      "": (block) => (mayDispatch() ? createRemovalButton(block) : ""),
    },
    "No block is scheduled.",
  );
  const load = () => store.api.getFresh(SCHEDULE_PATH);
  const options = { load, render: renderSchedule, intervalMs: 2000, subject: "Schedule" };
  const query = new Query(options, notice, table.element);
  const resumeButton = createButton("Confirm schedule", () => {
    const schedule = shown;
    const question = `Run these ${schedule.blocks.length} blocks?`;
    confirmChange(question, "Run them", schedule, () => ({ blocks: schedule.blocks }));
  });
  const clearButton = createButton("Remove all", () =>
    confirmChange("Remove all blocks?", "Confirm removal", shown, () => ({ blocks: [] })),
  );
  resumeButton.hidden = clearButton.hidden = true;
  const labels = Object.entries({
    "Start (blank for now)": fields.start,
    "Duration (minutes)": fields.duration,
    "Ramp (seconds)": fields.ramp,
    "Kind of block": fields.kind,
    "Power of the block": fields.power,
    "Its own reserve (optional)": fields.blockReserve,
  }).map((children) => createElement("label", {}, ...children));
  const form = createElement(
    "form",
    { className: "fields", onsubmit: submitForm, oninput: outcome.cancelConfirmation },
    ...labels,
    createElement("button", { className: "primary" }, "Add block"),
  );
  const reserveForm = createElement(
    "form",
    { className: "controls", onsubmit: submitReserve, oninput: outcome.cancelConfirmation },
    fields.reserve,
    createElement("button", {}, "Set reserve"),
  );
  const toolbar = createToolbar(resumeButton, clearButton, reserveForm);
  const formCard = createCard("span-4", createHeading("Add a block"), form);
  toolbar.hidden = formCard.hidden = true;
  const heading = createHeading("Schedule", "runs without a desk");
  return {
    elements: [formCard, createCard("span-8", heading, query.element, toolbar, outcome.element)],
    query,
    render() {
      toolbar.hidden = formCard.hidden = !mayDispatch();
      if (shown) table.setItems(shown.blocks); // a block's state follows the server's time
    },
  };
}
