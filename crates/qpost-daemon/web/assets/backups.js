// The backups that can read new mail, and the recovery of mail that the client could not decrypt.

import { eraseRestoredSecret, forgetBackups, recoverMail } from "./api.js";
import {
  confirmAction,
  createElement,
  formatCount,
  formatFullTime,
  getElement,
  getTypedElement,
  readBase64,
  setText,
  showDialog,
  updateChildren,
} from "./dom.js";

/** The daemon accepts 1 GiB of Base64, but a browser's longest string has about half of that. */
const MAX_BACKUP_BYTES = 350e6;

const fileInput = getTypedElement("backup-file", HTMLInputElement);
const passphraseInput = getTypedElement("backup-passphrase", HTMLInputElement);

/** @param {import("./api.js").BackupStatus} backups */
export function renderBackups(backups) {
  const { keys, pending_withdrawal_count: pendingCount } = backups;
  const hasSecret = backups.has_restored_secret || backups.has_partial_secret;
  setText("show-backups", `Backups that read new mail: ${keys.length}`);
  const items = keys.map(({ id, created_unix_millis: unixMillis, is_confirmed: isConfirmed }) =>
    createElement(
      "li",
      { id: `backup-${id}` },
      `Backup of ${formatFullTime(unixMillis)}${isConfirmed ? "" : " (not confirmed as written)"}`,
    ),
  );
  updateChildren(getElement("backup-keys"), items);
  getElement("no-backup-keys").hidden = keys.length > 0;
  const pendingText = `Stay online: ${formatCount(pendingCount, "contact")} not told yet to forget earlier backups.`;
  setText("backup-withdrawals", pendingCount > 0 ? pendingText : "");
  getElement("deletion-backup-secret").hidden = !hasSecret;
  getElement("due-secret").hidden = !backups.is_secret_erasure_due;
  const copyText = backups.copy_unix_millis
    ? `This client was copied or moved before ${formatFullTime(backups.copy_unix_millis)}. What you then write before a contact's device answers stays readable on that device, even after a deletion. If you forgot backups after the copy was made, forget them again.`
    : "";
  setText("copy-notice", copyText);
}

/** @param {import("./api.js").Contact} contact */
export function renderUndecryptableMail({ undecryptable_mail: mail }) {
  getElement("undecryptable").hidden = !mail;
  const count = formatCount(mail?.cell_count ?? 0, "part");
  setText(
    "undecryptable-text",
    mail ? `${count} of mail could not be read, the latest on ${formatFullTime(mail.last_unix_millis)}.` : "",
  );
}

async function recoverFromFile() {
  const file = fileInput.files?.[0];
  if (!file) return "Choose a backup file first.";
  if (file.size > MAX_BACKUP_BYTES) return "The file is too large for the page. Use qpost client recover.";
  const result = await recoverMail(await readBase64(file), passphraseInput.value || null);
  const count = result.remaining_cell_count;
  const remainder = count > 0 ? ` This backup has no key for ${formatCount(count, "other part")}.` : "";
  return `Read ${formatCount(result.recovered_cell_count, "part")}, with ${formatCount(result.message_count, "new message")}.${remainder}`;
}

async function forgetAllBackups() {
  await forgetBackups();
  return "Each accepted contact is told, and a blocked one once you unblock it. A backup that is newer than your last exchange with a contact still reads that contact's mail until the next one.";
}

async function eraseSecret() {
  const text = "Mail that is still waiting may then be unreadable without the backup file.";
  if (await confirmAction("Erase the restored backup's key?", text, "Erase the key")) await eraseRestoredSecret();
}

async function showBackups() {
  setText("backup-result", "");
  await showDialog("backups");
  [fileInput.value, passphraseInput.value] = ["", ""];
}

/** @param {() => unknown} refreshPage */
export function listenToBackups(refreshPage) {
  for (const id of ["show-backups", "show-recovery"]) getElement(id).addEventListener("click", showBackups);
  getElement("erase-secret").addEventListener("click", () =>
    eraseSecret().then(refreshPage, (error) => setText("status-problem", `Failed: ${error.message}.`)),
  );
  for (const [id, runAction] of Object.entries({
    "recover-mail": recoverFromFile,
    "forget-backups": forgetAllBackups,
  })) {
    getElement(id).addEventListener("click", async () => {
      setText("backup-result", "Working…");
      setText("backup-result", await runAction().catch((error) => `Failed: ${error.message}.`));
      refreshPage();
    });
  }
  passphraseInput.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    // The form's default action would close the dialog.
    event.preventDefault();
    getElement("recover-mail").click();
  });
}
