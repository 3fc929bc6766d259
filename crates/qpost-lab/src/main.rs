//! The `qpost-lab` command: argument parsing and output.

use std::alloc::System;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use qpost_lab::check::{Verdict, check_history};
use qpost_lab::history::History;
use qpost_lab::json_lines::{read_file, write_file};
use qpost_lab::linking::{LinkingOptions, run_link_test};
use qpost_lab::poll_designs::{PollOptions, measure_poll_design};
use qpost_lab::process::{RunOptions, run_child, run_processes};
use qpost_lab::reading_model::{ReadingOptions, model_reading};
use qpost_lab::record::{ExternalFault, Record};
use qpost_lab::recovery::{RecoveryOptions, simulate_recovery_seeds};
use qpost_lab::report::{Axis, Growth, MIN_SOAK_ROUNDS, Report, RoundTable, draw_cost_plot, write_time_table};
use qpost_lab::simulate::{SimulationOptions, build_workload, simulate_seeds};
use qpost_lab::view::{ViewOptions, run_view_test};
use qpost_lab::workload::{GeneratorOptions, Scenario, Workload, generate_scenario, generate_workload};
use serde::Serialize;
use tracing_subscriber::EnvFilter;
use zeroizing_alloc::ZeroAlloc;

/// As in `qpost`, so that measurements include its cost.
#[cfg_attr(not(fast_simulation), global_allocator)]
#[cfg_attr(fast_simulation, expect(dead_code))]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

/// Workloads, fault injection and promise checks for qpost
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Generate a seeded workload
    Workload {
        #[command(flatten)]
        options: GeneratorOptions,
        /// Add a named fault schedule
        #[arg(long, value_enum)]
        scenario: Option<Scenario>,
        /// The file to write [default: standard output]
        #[arg(long)]
        output: Option<PathBuf>,
    },
    /// Replay a workload on real processes, and check the promises
    Run {
        /// The workload file
        #[arg(long)]
        workload: PathBuf,
        #[command(flatten)]
        options: RunOptions,
        /// The history file to write
        #[arg(long, required_unless_present = "hosts", conflicts_with = "hosts")]
        history: Option<PathBuf>,
        /// The report file to write
        #[arg(long, required_unless_present = "hosts", conflicts_with = "hosts")]
        report: Option<PathBuf>,
    },
    /// Run real processes for many rounds under churn, and check the promises and that no resource keeps growing
    Soak {
        /// The number of servers
        #[arg(long, default_value_t = 15)]
        servers: usize,
        /// The number of clients
        #[arg(long, default_value_t = 30)]
        clients: usize,
        /// The number of rounds
        #[arg(long, default_value_t = 900, value_parser = clap::value_parser!(u64).range(MIN_SOAK_ROUNDS..))]
        rounds: u64,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Combine the records of a run on several machines, and check the promises
    Merge {
        /// The record of each client host, and of the server hosts that survived
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// The file of faults that were injected from outside the lab
        #[arg(long)]
        faults: Option<PathBuf>,
        /// Report the costs and round figures of the range A..B without B; the checker covers all [default: the workload's]
        #[arg(long, value_parser = parse_range)]
        measured_rounds: Option<Range<u64>>,
        /// The history file to write
        #[arg(long)]
        history: PathBuf,
        /// The report file to write
        #[arg(long)]
        report: PathBuf,
        /// Write where the time went, as Markdown
        #[arg(long, value_name = "FILE")]
        time_table: Option<PathBuf>,
    },
    /// Print one line per round, with medians and maxima, from any records of one run, which need not have ended
    Summarize {
        /// The records
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Add each leader's waits of a second or more
        #[arg(long)]
        waits: bool,
        /// Also write where the time went, as Markdown
        #[arg(long, value_name = "FILE")]
        time_table: Option<PathBuf>,
        /// The range A..B without B of the rounds that the time table's medians cover [default: the workload's]
        #[arg(long, value_parser = parse_range, requires = "time_table")]
        measured_rounds: Option<Range<u64>>,
    },
    /// Check a history against the promises
    Check {
        /// The history file
        #[arg(long)]
        history: PathBuf,
    },
    /// Run the real servers and clients on virtual time under random faults, and check the promises
    Simulate {
        /// One seed, or the range A..B without B
        #[arg(long, value_parser = parse_range)]
        seeds: Range<u64>,
        /// Replay this workload instead of a generated one; random faults are added only with --faults
        #[arg(long)]
        workload: Option<PathBuf>,
        #[command(flatten)]
        options: SimulationOptions,
        #[command(flatten)]
        recovery: RecoveryOptions,
        /// Write the nodes' logs of a single seed to standard error, with a filter such as `debug`
        #[arg(long, value_name = "FILTER")]
        log: Option<String>,
        /// Write each seed's workload, history, report, table of rounds and time table, or its events and trace, to this directory
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: Option<PathBuf>,
        /// Write where the time of a single seed went, as Markdown
        #[arg(long, value_name = "FILE")]
        time_table: Option<PathBuf>,
    },
    /// Plot the predicted bytes per server, with the figures of measured runs
    Plot {
        /// The size to vary
        #[arg(long, value_enum)]
        against: Axis,
        /// Reports of runs; those of other sizes are left out
        reports: Vec<PathBuf>,
        /// The SVG file to write
        #[arg(long)]
        output: PathBuf,
    },
    /// Test whether a coalition of 20% of the servers can link senders to recipients
    LinkTest(LinkingOptions),
    /// Test that different mail gives such a coalition the same view
    ViewTest(ViewOptions),
    /// Answer one round of fetches in memory, and print the bytes of a design of the polls as JSON
    MeasurePolls(PollOptions),
    /// Count the rounds in which the real client's schedule reads a backlog in a modelled network
    ModelReading(ReadingOptions),
    #[command(hide = true)]
    Child { config: String },
}

fn parse_range(text: &str) -> Result<Range<u64>> {
    let range = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse()?..text.parse::<u64>()?.saturating_add(1),
    };
    ensure!(!range.is_empty(), "the range is empty");
    Ok(range)
}

fn write_json(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer_pretty(&mut *writer, value)?;
    writeln!(writer)
}

fn print_verdict(verdict: &Verdict) -> io::Result<()> {
    let mut output = io::stdout();
    for (promise, violations) in &verdict.violations {
        violations.examples.iter().try_for_each(|example| writeln!(output, "{promise:?}: {example}"))?;
    }
    writeln!(output, "{verdict}")
}

fn write_results(
    record: &Record,
    rounds: Option<Range<u64>>,
    history_path: &Path,
    report_path: &Path,
) -> Result<Report> {
    let history = record.assemble_history();
    let report = rounds
        .map_or_else(|| Report::from_run(record, &history), |rounds| Report::from_rounds(record, &history, rounds));
    write_file(history_path, |writer| history.write_lines(writer))?;
    write_file(report_path, |writer| write_json(writer, &report))?;
    Ok(report)
}

fn finish_run(report: Report, is_json: bool) -> Result<()> {
    if is_json { write_json(&mut io::stdout(), &report) } else { print_verdict(&report.verdict) }?;
    report.verdict.require_success()
}

fn run_workload(workload: &Workload, options: &RunOptions) -> Result<Record> {
    run_processes(&std::env::current_exe().context("cannot locate qpost-lab")?, workload, options)
}

fn run_soak(sizes: &GeneratorOptions, options: &RunOptions, is_json: bool) -> Result<()> {
    ensure!(options.hosts.is_empty(), "soak runs on one machine, but --hosts is given");
    let record = run_workload(&generate_scenario(Scenario::Soak, sizes)?, options)?;
    let [history_path, report_path] = ["history.jsonl", "report.json"].map(|name| options.directory.join(name));
    let Report { trend, period_seconds, verdict, .. } = write_results(&record, None, &history_path, &report_path)?;
    let growth = Growth::from_trend(&trend, period_seconds);
    if is_json {
        write_json(&mut io::stdout(), &serde_json::json!({ "growth": growth, "verdict": verdict }))?;
    } else {
        write!(io::stdout(), "{growth}").and_then(|()| print_verdict(&verdict))?;
    }
    verdict.require_success().and(growth.require_success())
}

fn run_simulations(
    seeds: Range<u64>,
    base: Option<&Workload>,
    options: &SimulationOptions,
    output_directory: Option<&Path>,
    time_table: Option<&Path>,
    is_json: bool,
) -> Result<()> {
    build_workload(base, options, seeds.start)?;
    let results = simulate_seeds(seeds, base, options, |seed, workload, record| {
        let get_path = |name| output_directory.map(|directory| directory.join(format!("{seed}/{name}")));
        if let Some(path) = get_path("workload.jsonl") {
            write_file(&path, |writer| workload.write_lines(writer))?;
        }
        if let Some((path, record)) = get_path("rounds.txt").zip(record.as_ref().ok()) {
            write_file(&path, |writer| write!(writer, "{:#}", RoundTable::from_records(&[record])))?;
        }
        if let Ok(record) = &record {
            let mut paths = get_path("time-table.md").into_iter().chain(time_table.map(Path::to_owned));
            paths.try_for_each(|path| write_time_table(&path, &[record], None))?;
        }
        let verdict = record.and_then(|record| match get_path("history.jsonl").zip(get_path("report.json")) {
            Some((history_path, report_path)) => Ok(write_results(&record, None, &history_path, &report_path)?.verdict),
            None => Ok(check_history(&record.assemble_history())),
        });
        let result = verdict.and_then(|verdict| verdict.require_success().map(|()| verdict));
        match &result {
            Ok(verdict) => eprintln!("seed {seed}: {verdict}"),
            Err(error) => eprintln!("seed {seed} failed: {error:#}"),
        }
        result
    });
    let failures = results.iter().filter_map(|(seed, result)| Some((*seed, format!("{:#}", result.as_ref().err()?))));
    let failures = std::collections::BTreeMap::from_iter(failures);
    let passed_count = results.len() - failures.len();
    if is_json {
        write_json(&mut io::stdout(), &serde_json::json!({ "passed": passed_count, "failed": failures }))?;
    } else {
        writeln!(io::stdout(), "{passed_count} of {} seeds passed", results.len())?;
    }
    ensure!(failures.is_empty(), "failed seeds: {:?}", Vec::from_iter(failures.keys()));
    Ok(())
}

fn run_command(Arguments { json: is_json, command }: Arguments) -> Result<()> {
    match command {
        Command::Workload { options, scenario, output } => {
            let workload = match scenario {
                Some(scenario) => generate_scenario(scenario, &options)?,
                None => generate_workload(&options)?,
            };
            if let Some(path) = output {
                return write_file(&path, |writer| workload.write_lines(writer));
            }
            let mut writer = BufWriter::new(io::stdout());
            Ok(workload.write_lines(&mut writer).and_then(|()| writer.flush())?)
        }
        Command::Run { workload, options, history, report } => {
            let record = run_workload(&read_file(&workload, Workload::parse_bytes)?, &options)?;
            let record_path = options.get_record_path();
            match history.zip(report) {
                Some((history, report)) => finish_run(write_results(&record, None, &history, &report)?, is_json),
                None if is_json => Ok(write_json(&mut io::stdout(), &serde_json::json!({ "record": record_path }))?),
                None => Ok(writeln!(io::stdout(), "wrote {}", record_path.display())?),
            }
        }
        Command::Soak { servers, clients, rounds, options } => run_soak(
            &GeneratorOptions::from_sizes(servers, clients, rounds, options.seed.unwrap_or(0)),
            &options,
            is_json,
        ),
        Command::Merge { records, faults, measured_rounds, history, report, time_table } => {
            let parts = records.iter().map(|path| read_file(path, Record::parse_bytes)).collect::<Result<_>>()?;
            let faults = faults.map(|path| read_file(&path, ExternalFault::parse_bytes)).transpose()?;
            let record = Record::merge_parts(parts, &faults.unwrap_or_default())?;
            let report = write_results(&record, measured_rounds.clone(), &history, &report)?;
            time_table.map_or(Ok(()), |path| write_time_table(&path, &[&record], measured_rounds))?;
            finish_run(report, is_json)
        }
        Command::Summarize { records, waits, time_table, measured_rounds } => {
            let records =
                records.iter().map(|path| read_file(path, Record::parse_bytes)).collect::<Result<Vec<_>>>()?;
            let records = Vec::from_iter(&records);
            time_table.map_or(Ok(()), |path| write_time_table(&path, &records, measured_rounds))?;
            let (table, mut output) = (RoundTable::from_records(&records), io::stdout());
            Ok(match (is_json, waits) {
                (true, _) => write_json(&mut output, &table),
                (false, true) => write!(output, "{table:#}"),
                (false, false) => write!(output, "{table}"),
            }?)
        }
        Command::Check { history } => {
            let verdict = check_history(&read_file(&history, History::parse_bytes)?);
            if is_json { write_json(&mut io::stdout(), &verdict) } else { print_verdict(&verdict) }?;
            verdict.require_success()
        }
        Command::Simulate { seeds, workload, options, recovery, log, output_directory, time_table } => {
            if time_table.is_some() {
                ensure!(seeds.end - seeds.start == 1, "--time-table needs a single seed, but --seeds is {seeds:?}");
                let is_supported = options.scenario != Some(Scenario::OverlappingRestarts);
                ensure!(is_supported, "--time-table does not support --scenario overlapping-restarts");
            }
            if let Some(filter) = log {
                ensure!(seeds.end - seeds.start == 1, "--log needs a single seed, but --seeds is {seeds:?}");
                let filter = EnvFilter::try_new(filter).context("--log is not a valid filter")?;
                qpost_lab::simulate::init_logging(filter);
            }
            if options.scenario == Some(Scenario::OverlappingRestarts) {
                let report = simulate_recovery_seeds(seeds, &options, &recovery, output_directory.as_deref())?;
                if is_json { write_json(&mut io::stdout(), &report) } else { write!(io::stdout(), "{report}") }?;
                return report.require_success();
            }
            ensure!(
                recovery == RecoveryOptions::default(),
                "--events and --minimize need --scenario overlapping-restarts"
            );
            let base = workload.map(|path| read_file(&path, Workload::parse_bytes)).transpose()?;
            run_simulations(seeds, base.as_ref(), &options, output_directory.as_deref(), time_table.as_deref(), is_json)
        }
        Command::Plot { against, reports, output } => {
            let read_report = |path: &PathBuf| read_file(path, |bytes| Ok(serde_json::from_slice(bytes)?));
            let svg = draw_cost_plot(against, &reports.iter().map(read_report).collect::<Result<Vec<_>>>()?)?;
            write_file(&output, |writer| writer.write_all(svg.as_bytes()))
        }
        Command::LinkTest(options) => {
            let report = run_link_test(&options)?;
            if is_json { write_json(&mut io::stdout(), &report) } else { write!(io::stdout(), "{report}") }?;
            report.require_success()
        }
        Command::ViewTest(options) => {
            let report = run_view_test(&options)?;
            if is_json { write_json(&mut io::stdout(), &report) } else { write!(io::stdout(), "{report}") }?;
            report.require_success()
        }
        Command::MeasurePolls(options) => Ok(write_json(&mut io::stdout(), &measure_poll_design(&options)?)?),
        Command::ModelReading(options) => {
            let report = model_reading(&options)?;
            Ok(if is_json { write_json(&mut io::stdout(), &report) } else { write!(io::stdout(), "{report}") }?)
        }
        Command::Child { config } => run_child(&config),
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
