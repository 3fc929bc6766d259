// A network of real processes in a temporary directory, and a headless Chromium.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const WORKSPACE = fileURLToPath(new URL("../../../..", import.meta.url));
const TARGET_DIRECTORY = resolve(WORKSPACE, process.env.CARGO_TARGET_DIR ?? "target");
const PROGRAM = join(TARGET_DIRECTORY, "debug/qpost");
/** The output of crates/qpost-browser/build. */
export const PAGE_DIRECTORY = process.env.PAGE_DIRECTORY ?? join(TARGET_DIRECTORY, "page");
const PASSPHRASE = "the passphrase of each invited client";
const ENVIRONMENT = { ...process.env, QPOST_PASSPHRASE: PASSPHRASE, QPOST_NEW_PASSPHRASE: PASSPHRASE };

export class Localnet {
  /** @type {import("node:child_process").ChildProcess[]} */
  #daemons = [];

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
  }

  static async create() {
    return new Localnet(await mkdtemp(join(tmpdir(), "qpost-web-")));
  }

  /**
   * Runs `qpost`, and returns its standard output.
   * @param {string} command Arguments that are separated by spaces.
   * @param {string[]} lastArguments Further arguments, which may contain spaces.
   */
  async runQpost(command, ...lastArguments) {
    const options = { cwd: this.directory, env: ENVIRONMENT };
    const result = promisify(execFile)(PROGRAM, [...command.split(" "), ...lastArguments], options);
    result.child.stdin?.end();
    return (await result).stdout.trim();
  }

  /**
   * Starts 10 servers and the given clients, and returns the clients' daemons.
   * @param {Record<string, string>} names Each client's name, by its directory.
   */
  async startWithClients(names) {
    await this.runQpost("localnet up --dir net --servers 10 --clients 1 --round-seconds 2");
    const daemons = [];
    for (const [directory, name] of Object.entries(names)) daemons.push(await this.addClient(directory, name));
    return daemons;
  }

  /**
   * Invites a client named `name`, and starts its daemon in `directory`.
   * @param {string} directory
   * @param {string} name
   */
  async addClient(directory, name) {
    await this.runQpost(`network invite-client --dir net/organizer --output ${directory}.txt --name`, name);
    await this.runQpost(`client init --dir ${directory} ${directory}.txt`);
    return this.startProcess(`client run --dir ${directory}`);
  }

  /** @param {string} command The arguments of `qpost`, separated by spaces. */
  startProcess(command) {
    const daemon = spawn(PROGRAM, command.split(" "), {
      cwd: this.directory,
      env: ENVIRONMENT,
      stdio: ["ignore", "pipe", "ignore"],
    });
    this.#daemons.push(daemon);
    return daemon;
  }

  async stopProcesses() {
    for (const daemon of this.#daemons) if (daemon.kill("SIGKILL")) await once(daemon, "exit");
    if (existsSync(join(this.directory, "net"))) await this.runQpost("localnet down --dir net");
    await rm(this.directory, { recursive: true });
  }
}

/**
 * Runs an ignored unit test that writes a fixture. It reuses the build of `cargo test --workspace`.
 * @param {string} name
 * @param {Record<string, string>} variables
 */
export function createFixture(name, variables) {
  const options = { cwd: WORKSPACE, env: { ...process.env, ...variables } };
  return promisify(execFile)("cargo", ["test", "--workspace", "--tests", name, "--", "--ignored"], options);
}

/** Selects the browser that CHROMIUM names, or else the `chromium` on the PATH. */
function createLaunchOptions() {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath) throw new Error("chromium is not on the PATH: install it, or set CHROMIUM to a browser's path");
  const flags = "gpu quic background-networking component-update sync".split(" ").map((name) => `--disable-${name}`);
  return { executablePath, args: [...flags, "--no-first-run"] };
}

export const launchBrowser = () => chromium.launch(createLaunchOptions());

/**
 * Starts a browser whose storage is in `directory`.
 * @param {string} directory
 * @param {{width: number, height: number}} viewport
 */
export const launchProfile = (directory, viewport) =>
  chromium.launchPersistentContext(directory, { ...createLaunchOptions(), viewport, locale: "en-GB" });
