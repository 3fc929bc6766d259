// Groups and announcements: what a conversation shows of them, and the dialogs that create and change one.

import { searchContacts } from "./api.js";
import {
  confirmAction,
  createElement,
  findButton,
  formatCount,
  formatFullTime,
  getElement,
  getTypedElement,
  setText,
  showDialog,
  updateChildren,
} from "./dom.js";
import { sendRequest } from "./session.js";
import { getOwnId } from "./status.js";

/**
 * @typedef {object} Group
 * @property {number} id
 * @property {string} name
 * @property {string | null} owner
 * @property {number | null} owner_id
 * @property {boolean} is_owner
 * @property {"invited" | "joined" | "removed" | "left"} membership
 * @property {number} member_count
 * @property {boolean} can_write
 * @property {boolean} is_owner_unreachable
 * @property {string | null} obstacle
 * @property {string | null} obstacle_description
 * @property {string[]} confirmation_causes
 * @property {number} pending_client_count
 * @property {boolean} is_removal_pending
 * @property {boolean} is_catching_up
 * @property {number | null} loss_unix_millis
 *
 * @typedef {{id: number, name: string, is_writer: boolean, is_revoked: boolean, has_joined: boolean | null}} Member
 * @typedef {Group & {members: Member[]}} GroupCard
 * @typedef {{add: string[], add_read_only: string[], remove: string[]}} MemberChanges
 */

const SEARCH_LIMIT = 5;

const dialog = getTypedElement("members", HTMLDialogElement);
const nameInput = getTypedElement("group-name", HTMLInputElement);
const search = getTypedElement("member-search", HTMLInputElement);

/**
 * The group of the dialog, or undefined for a new one.
 * @type {GroupCard | undefined}
 */
let editedGroup;
/**
 * The roles that the user has chosen in the dialog, by name. They apply together, so that one key serves all.
 * @type {Map<string, "writer" | "reader" | "removed">}
 */
const chosenRoles = new Map();

/** @type {() => Promise<Group[]>} */
export const listGroups = () => sendRequest("GET", "groups");

/** @type {(id: number, action: "accept" | "leave" | "confirm" | "dismiss") => Promise<GroupCard>} */
export const applyGroupAction = (id, action) => sendRequest("POST", `groups/${id}/${action}`);

export const confirmPublication = () =>
  confirmAction(
    "Publish this to everybody?",
    "Everybody in the network gets it, and servers can read its text, writer and time. It cannot be recalled.",
    "Publish to everybody",
  );

/** @param {Group} group */
export function describeGroup({ owner, is_owner, membership, member_count }) {
  if (owner === null) return "Public · to everybody";
  const size =
    membership === "joined" || membership === "invited" ? formatCount(member_count, "member") : "Former group";
  return `${size} · ${is_owner ? "your group" : `group of ${owner}`}`;
}

/**
 * Returns the reason that nothing can be sent to `group`, if there is one.
 * @param {Group} group
 * @returns {import("./contact.js").Notice | undefined}
 */
export function findGroupNotice(group) {
  if (group.can_write) return undefined;
  if (group.owner === null)
    return { title: "Announcements", text: "Only those whom the organizer has named write here.", isNormal: true };
  if (group.membership === "invited") {
    const text = `${group.owner} invites you to this group. If you join, your device fetches its messages, and confirms the owner's mail.`;
    return { title: "Invitation", text, action: "Join" };
  }
  if (group.membership === "removed")
    return {
      title: "Removed or closed",
      text: "The owner has removed you or closed the group. Some members may have read your held messages.",
    };
  if (group.membership === "left")
    return {
      title: group.is_owner ? "Closed" : "You have left",
      text: "Its messages stay on this device.",
      isNormal: true,
    };
  if (group.obstacle === "not_writer" && !group.is_owner_unreachable)
    return { title: "Read-only", text: "The owner has not made you a writer.", isNormal: true };
  if (group.obstacle === "unconfirmed_members") {
    const text =
      "This device was restored, and may not know of a removal. Nothing is sent until you check the members.";
    return {
      title: "Check the members",
      text: [text, ...group.confirmation_causes].join(" "),
      action: "Check members",
    };
  }
  return { title: "Stopped", text: "The owner is revoked, replaced or blocked. Somebody must create a new group." };
}

/** @param {Group | undefined} group The group of the open conversation. */
export function renderGroup(group) {
  getElement("ask-lifetime").hidden = Boolean(group && !group.is_owner);
  getElement("show-members").hidden = !group;
  setText("show-members", group?.owner === null ? "Announcers" : "Members");
  getElement("show-fingerprints").hidden = Boolean(group);
  getElement("decline-group").hidden = group?.membership !== "invited";
  for (const id of ["add-recipient", "attach"]) getElement(id).hidden = Boolean(group);
  getElement("composer").dataset.isGroup = String(Boolean(group));
  getElement("group-loss").hidden = !group?.loss_unix_millis;
  setText("group-loss-time", group?.loss_unix_millis ? formatFullTime(group.loss_unix_millis) : "");
  const isWaiting = group?.can_write && group.obstacle !== null && group.obstacle !== "pending_change";
  const remarks = [
    group?.owner === null &&
      group.can_write &&
      "An announcement is public: servers can read its text, writer and time.",
    isWaiting && `Not sending: ${group.obstacle_description}.`,
    group?.is_removal_pending && "Removal pending: until it is delivered, a removed member can read what others write.",
    group?.pending_client_count &&
      (group.is_owner
        ? `Stay online: ${formatCount(group.pending_client_count, "key")} still to deliver.`
        : "Stay online until the owner is told."),
    group?.is_catching_up && "Still searching for earlier messages.",
  ];
  setText("group-remarks", remarks.filter(Boolean).join(" "));
}

const canEdit = () => !editedGroup || (editedGroup.is_owner && editedGroup.membership === "joined");

/**
 * @param {string} name
 * @param {number} index
 * @param {Member} [member] Absent if the user has only chosen it.
 */
function createMemberRow(name, index, member) {
  const role = chosenRoles.get(name) ?? (member?.is_writer ? "writer" : "reader");
  const isOwner = member !== undefined && index === 0 && editedGroup?.owner !== null;
  const isAdded = chosenRoles.has(name) && role !== "removed";
  const remarks = [
    isOwner && "owner",
    { writer: "", reader: "read-only", removed: "will be removed" }[role],
    member?.is_revoked && "revoked",
    member ? member.has_joined === false && (isAdded ? "will be invited again" : "not confirmed yet") : "new",
  ];
  const label = createElement(
    "p",
    {},
    createElement("bdi", {}, name || "Unknown"),
    createElement("small", {}, remarks.filter(Boolean).join(", ")),
  );
  /** @type {(nextRole: string, text: string) => HTMLElement} */
  const createButton = (nextRole, text) =>
    createElement(
      "button",
      { type: "button", class: "link", name, value: nextRole, "aria-label": `${text}: ${name}` },
      text,
    );
  const buttons =
    role === "removed"
      ? [createButton("", "Keep")]
      : [
          role === "writer" ? createButton("reader", "Read-only") : createButton("writer", "Let write"),
          createButton("removed", "Remove"),
        ];
  return createElement("li", { id: `member-${index}` }, label, ...(canEdit() && !isOwner ? buttons : []));
}

function renderMembers() {
  const members = editedGroup?.members ?? [];
  const newNames = [...chosenRoles.keys()].filter((name) => members.every((member) => member.name !== name));
  updateChildren(getElement("member-list"), [
    ...members.map((member, index) => createMemberRow(member.name, index, member)),
    ...newNames.map((name, index) => createMemberRow(name, members.length + index)),
  ]);
  const needsConfirmation = editedGroup?.obstacle === "unconfirmed_members";
  setText("apply-members", editedGroup ? (needsConfirmation ? "Confirm members" : "Apply") : "Create");
  getTypedElement("apply-members", HTMLButtonElement).disabled = chosenRoles.size === 0 && !needsConfirmation;
}

async function renderMatches() {
  const query = search.value.trim();
  const members = editedGroup?.members ?? [];
  const found = query ? await searchContacts(query, SEARCH_LIMIT + 1 + members.length + chosenRoles.size) : [];
  if (query !== search.value.trim()) return;
  const findMember = (/** @type {number} */ id) => members.find((member) => member.id === id);
  // A member that has not confirmed may have declined.
  const contacts = found.filter(
    ({ id, name }) => id !== getOwnId() && !chosenRoles.has(name) && !findMember(id)?.has_joined,
  );
  const buttons = contacts.slice(0, SEARCH_LIMIT).map(({ id, name }) => {
    const member = findMember(id);
    const attributes = { type: "button", name, value: member?.is_writer === false ? "reader" : "writer" };
    return createElement("button", attributes, member ? "Invite again: " : "Add ", createElement("bdi", {}, name));
  });
  getElement("member-matches").replaceChildren(...buttons);
  setText("members-error", query && contacts.length === 0 ? "No further contact has this name." : "");
}

/** Returns the group after the chosen changes. */
async function applyChanges() {
  const listNames = (/** @type {string} */ role) =>
    [...chosenRoles].filter((entry) => entry[1] === role).map(([name]) => name);
  const additions = { add: listNames("writer"), add_read_only: listNames("reader") };
  if (!editedGroup) return sendRequest("POST", "groups", { name: nameInput.value, ...additions });
  /** @type {GroupCard} */
  const group = await sendRequest("POST", `groups/${editedGroup.id}/members`, {
    ...additions,
    remove: listNames("removed"),
  });
  return group.obstacle === "unconfirmed_members" ? applyGroupAction(group.id, "confirm") : group;
}

/**
 * Shows the members of group `id`, or the form for a new group. Returns the group if the user has created or changed it.
 * @param {number} [id]
 */
export async function editMembers(id) {
  editedGroup = id === undefined ? undefined : await sendRequest("GET", `groups/${id}`);
  chosenRoles.clear();
  [nameInput.value, search.value] = ["", ""];
  setText("members-title", editedGroup?.name ?? "New group");
  getElement("group-name-label").hidden = Boolean(editedGroup);
  for (const elementId of ["member-editor", "apply-members"]) getElement(elementId).hidden = !canEdit();
  getElement("leave-group").hidden = !editedGroup?.owner || editedGroup.membership !== "joined";
  setText("leave-group", editedGroup?.is_owner ? "Close for everybody" : "Leave group");
  renderMembers();
  await renderMatches();
  const result = await showDialog("members");
  // A later call shows the dialog.
  if (dialog.open) return undefined;
  const group = editedGroup;
  editedGroup = undefined;
  chosenRoles.clear();
  renderMembers();
  if (result === "leave" && group) {
    setText("leaving-title", group.is_owner ? "Close this group for everybody?" : "Leave this group?");
    const ownerText =
      "Your queued texts are sent first, and this device still fetches what the members have delivered. Stay online until then, which erases its keys.";
    const memberText =
      "Its keys are erased, so messages that this device has not fetched yet are never shown. Your texts that are not delivered yet are held instead of sent. Stay online until the owner is told.";
    setText("leaving-effect", group.is_owner ? ownerText : memberText);
    if (await showDialog("leaving")) await applyGroupAction(group.id, "leave");
  }
  return result === "applied" ? group : undefined;
}

export function listenToMembers() {
  const showError = (/** @type {Error} */ error) => setText("members-error", `Failed: ${error.message}.`);
  search.addEventListener("input", () => renderMatches().catch(showError));
  dialog.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.isComposing || !(event.target instanceof HTMLInputElement)) return;
    // The form's default action would close the dialog.
    event.preventDefault();
    (event.target === search ? getElement("member-matches").querySelector("button") : search)?.focus();
  });
  dialog.addEventListener("click", ({ target }) => {
    const button = findButton(target);
    if (!button?.name) return;
    const { name, value: role } = button;
    const isMember = editedGroup?.members.some((member) => member.name === name);
    if (role === "writer" || role === "reader" || (role === "removed" && isMember)) chosenRoles.set(name, role);
    else chosenRoles.delete(name);
    renderMembers();
    if (button.isConnected && !getElement("member-matches").contains(button)) return;
    search.value = "";
    search.focus();
    renderMatches().catch(showError);
  });
  getElement("apply-members").addEventListener("click", async () => {
    dialog.inert = true;
    try {
      editedGroup = await applyChanges();
      dialog.close("applied");
    } catch (error) {
      showError(/** @type {Error} */ (error));
    } finally {
      dialog.inert = false;
    }
  });
}
