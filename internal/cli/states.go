package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/count/listing"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/local"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/witness"
)

// statesCommand lists the states of one job.
type statesCommand struct {
	*cobra.Command
	inputs                            inputFlags
	options                           optionFlags
	request                           listing.Request
	verdict, offset, witnessDirectory string
	isJSON                            bool
	host                              *machine
	confinement                       sandboxFlags
}

func newStatesCommand() *cobra.Command {
	c := &statesCommand{verdict: string(tally.Failed)}
	c.Command = &cobra.Command{
		Use:   "states JOB|INPUT",
		Short: "List the states of one verdict by a stable index",
		Long: "List the passed, failed or unexplorable states of a complete job. Each state has one index, from 0 to\n" +
			"below the reported count. A .star or .trace INPUT is first checked on this machine.",
		Example: "  crashcut states restart.star --verdict failed --offset 1000000 --limit 3 --witness-directory witnesses\n" +
			"  crashcut states JOB --classes",
		Args: requireArguments(1, 1),
		RunE: func(_ *cobra.Command, arguments []string) error { return c.listStates(arguments[0]) },
	}
	addConfigFlag(c.Command)
	c.inputs.addFlags(c.Command)
	c.confinement.addFlags(c.Command)
	c.options.addFlags(c.Command)
	verdicts := []string{string(tally.Failed), string(tally.Passed), string(tally.Unexplorable)}
	addChoiceFlag(c.Command, &c.verdict, "verdict", verdicts, "list the states with this `VERDICT`: %s")
	flags := c.Flags()
	flags.StringVar(&c.offset, "offset", "0", "start at the state with this decimal `INDEX`, of any size")
	flags.IntVar(&c.request.Limit, "limit", 20, "list at most `N` states or classes")
	flags.BoolVar(&c.request.ListsClasses, "classes", false, "list disjoint classes with their counts, from the one that holds --offset")
	flags.BoolVar(&c.isJSON, "json", false, "print one JSON object per state or class per line")
	flags.StringVar(&c.witnessDirectory, "witness-directory", "", "write NAME.VERDICT-INDEX.witness for each listed state to `DIR`")
	return c.Command
}

func (c *statesCommand) validateFlags() error {
	offset, isValid := new(big.Int).SetString(c.offset, 10)
	switch {
	case !isValid || offset.Sign() < 0:
		return fmt.Errorf("--offset is %.40q; expected a non-negative decimal integer", c.offset)
	case c.request.Limit < 0:
		return fmt.Errorf("--limit is %d; expected at least 0", c.request.Limit)
	case c.inputs.seedCount != 1:
		return fmt.Errorf("--seeds is %d, but states lists one schedule; select it with --seed", c.inputs.seedCount)
	}
	c.request.Offset, c.request.Verdict = offset, tally.Verdict(c.verdict)
	return cmp.Or(c.inputs.validateFlags(), c.options.validateFlags())
}

func (c *statesCommand) listStates(argument string) (err error) {
	if err := c.validateFlags(); err != nil {
		return err
	}
	if c.host, err = openMachine(local.Config{UnitTimeout: local.DefaultUnitTimeout}, c.confinement); err != nil {
		return err
	}
	defer c.host.Close()
	if extension := filepath.Ext(argument); extension == input.WorkloadExtension || extension == input.TraceExtension {
		return c.listInput(argument)
	}
	cluster, err := openCluster(c.Command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return c.listClusterJob(cluster, argument)
}

func (c *statesCommand) listInput(path string) error {
	sources, failures := c.inputs.listSources(c.Command, []string{path})
	if len(failures) > 0 {
		return failures[0]
	}
	if len(sources) != 1 {
		return fmt.Errorf("%s: holds %d inputs; expected 1", path, len(sources))
	}
	output, err := newReporter(c.Command, reportFlags{})
	if err != nil {
		return err
	}
	output.startSources(sources, true)
	c.host.exploreSources(output, newPreparer(c.Command, c.inputs, c.options, c.host.GetScratchDirectory(), output), sources, c.inputs.parallelism)
	output.endRun()
	if output.status != exitPassed {
		return withExitStatus(output.status, nil)
	}
	if err := requireComplete(output.getJobs()[0].Report); err != nil {
		return err
	}
	return c.listJob(output.getJobs()[0])
}

// listClusterJob downloads the trace and the artifacts of a job, and lists its states on this machine.
func (c *statesCommand) listClusterJob(cluster *connection, jobID string) error {
	list, err := cluster.GetJobs(c.Context(), api.JobQuery{JobSelection: api.JobSelection{JobIDs: []string{jobID}}})
	if err != nil {
		return err
	}
	if len(list.Jobs) != 1 {
		return fmt.Errorf("%q selects %d jobs; expected 1", jobID, len(list.Jobs))
	}
	current := list.Jobs[0]
	if current.Spec.Options.Suite != "" {
		return fmt.Errorf("%s is a suite; list the states of a script that --witness-directory saves", jobID)
	}
	if err := requireComplete(current.Report); err != nil {
		return err
	}
	hashes, err := listing.ListBlobs(current.Spec, current.Report.Summary)
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		path, err := cluster.GetBlobPath(c.Context(), hash)
		if err == nil {
			_, err = c.host.Blobs.AddFile(path)
		}
		if err != nil {
			return withExitStatus(exitError, err)
		}
	}
	return c.listJob(current)
}

func requireComplete(jobReport report.Report) error {
	if jobReport.Status == report.Complete {
		return nil
	}
	status, advice := exitIncomplete, "wait for it"
	if jobReport.Status == report.Cancelled {
		advice = "resume it"
	}
	if jobReport.Status == report.Error {
		status = exitError
	}
	return withExitStatus(status, fmt.Errorf("%s has the status %s, but only a complete job's states can be listed: %s",
		render.EscapeText(jobReport.Name), jobReport.Status, cmp.Or(jobReport.Error, advice)))
}

// addTarget makes the job's target available. Only that build numbers the states as the job did.
func (c *statesCommand) addTarget(hash digest.Hash) error {
	if _, err := c.host.GetBlobPath(c.Context(), hash); err == nil || hash.IsZero() {
		return nil
	}
	finder := newTargetFinder(c.Command, c.inputs.targetPath, c.host.GetScratchDirectory(), c.ErrOrStderr())
	target, err := finder.GetExactTarget(c.Context(), hash)
	if err == nil {
		c.host.AddTarget(target)
	}
	return err
}

// listJob lists a job whose trace and artifacts are among the blobs of c.host.
func (c *statesCommand) listJob(current api.Job) error {
	tracePath, err := c.host.GetBlobPath(c.Context(), current.Spec.Trace)
	if err != nil {
		return err
	}
	header, err := trace.ReadHeader(tracePath)
	if err != nil {
		return err
	}
	engine, err := analysis.SelectEngine(header, current.Spec)
	if err != nil {
		return err
	}
	listed := listing.Job{Summary: current.Report.Summary, IsExplicit: engine == analysis.ExplicitEngine}
	faultKinds, _ := faults.ParseKinds(current.Spec.Options.Faults)
	if listed.IsExplicit && len(faultKinds) > 0 {
		const format = "%s: the class engine has judged its faults, so its states cannot be listed with --engine explicit; use --engine classes"
		return fmt.Errorf(format, render.EscapeText(current.Report.Name))
	}
	if listed.IsExplicit || len(faultKinds) > 0 {
		if err := c.addTarget(current.Spec.Target); err != nil {
			return err
		}
	}
	environment, err := c.host.NewEnvironment()
	if err != nil {
		return err
	}
	defer environment.Close()
	for index := range header.ExecutionCount {
		spec, opened, err := analysis.OpenExecution(c.Context(), current.Spec, environment, index)
		if err == nil {
			err = listed.AddExecution(c.Context(), spec, opened)
		}
		if err != nil {
			return err
		}
	}
	if len(faultKinds) > 0 {
		fmt.Fprintln(c.ErrOrStderr(), "crashcut: repeating the job's faults on this machine to number their states")
		if err := c.addFaultExecutions(&listed, current.Spec, environment); err != nil {
			return err
		}
	}
	if listed.IsSlow() {
		fmt.Fprintln(c.ErrOrStderr(), "crashcut: repeating the job's count on this machine to number its states")
	}
	if listed.IsOverTallyBudget() {
		if err := listed.RepeatTally(c.Context()); err != nil {
			return err
		}
		if fmt.Sprint(listed.Summary.States) != fmt.Sprint(current.Report.States) {
			fmt.Fprintln(c.ErrOrStderr(), "crashcut: the job exceeded the tally budget of another build; the list has the counts of this build")
		}
	}
	if !c.isJSON {
		fmt.Fprintf(c.OutOrStdout(), "%s: %s %s states\n", render.EscapeText(current.Report.Name), render.FormatCount(listed.GetCount(c.request.Verdict)), c.verdict)
	}
	return listed.List(c.Context(), c.request, func(entry listing.Entry) error {
		witnessPath, err := c.writeWitness(current, entry, tracePath)
		if err != nil {
			return err
		}
		if c.isJSON {
			return json.NewEncoder(c.OutOrStdout()).Encode(struct {
				listing.Entry
				Witness string `json:"witness,omitempty"`
			}{entry, witnessPath})
		}
		return c.printEntry(c.OutOrStdout(), entry.Execution.Graph.Trace, entry, witnessPath)
	})
}

func (c *statesCommand) addFaultExecutions(listed *listing.Job, spec job.Spec, environment job.Environment) error {
	executions, hasFailedBaseline, err := analysis.RepeatFaultExecutions(c.Context(), spec, environment)
	if hasFailedBaseline {
		listed.OmittedCount = 1
	}
	for _, execution := range executions {
		if err == nil {
			err = listed.AddSeparateExecution(c.Context(), execution.Spec, environment, execution.Artifacts)
		}
	}
	return err
}

// writeWitness returns the path of the entry's witness file, or "" without --witness-directory.
func (c *statesCommand) writeWitness(current api.Job, entry listing.Entry, tracePath string) (string, error) {
	if c.witnessDirectory == "" {
		return "", nil
	}
	if err := os.MkdirAll(c.witnessDirectory, 0o755); err != nil {
		return "", err
	}
	if entry.Execution.IsSeparate {
		var err error
		current.Spec.Trace = entry.Execution.Spec.Trace
		if tracePath, err = entry.Execution.Environment.GetBlobPath(c.Context(), current.Spec.Trace); err != nil {
			return "", err
		}
	}
	// The orderings and the damage of a reported finding describe its own witness, not this state.
	finding := report.Finding{Crash: &entry.Crash}
	path := filepath.Join(c.witnessDirectory, witness.GetFileName(current.Report.Name, entry.FormatName()))
	return path, witness.WriteFile(path, witness.Witness{Name: current.Report.Name, Spec: current.Spec, Finding: finding}, tracePath)
}

func (c *statesCommand) printEntry(output io.Writer, recorded *trace.Trace, entry listing.Entry, witnessPath string) error {
	heading := "state " + entry.Index.String()
	if c.request.ListsClasses {
		heading = fmt.Sprintf("class of %s states, starting with state %s", render.FormatCount(entry.Count), entry.Index)
	}
	fields := []render.Field{
		{Label: "Finding", Text: entry.FindingID}, {Label: "Reason", Text: entry.Reason}, {Label: "Source", Text: entry.Source},
		{Label: "Cut", Text: listing.DescribeCut(recorded, entry.Crash)}, {Label: "Lost", Text: listing.DescribeLost(recorded, entry.Crash)},
		{Label: "Execution", Text: recorded.Execution.Description}, {Label: "Witness", Text: witnessPath},
	}
	fields = slices.DeleteFunc(fields, func(field render.Field) bool { return field.Text == "" })
	for index := range fields {
		fields[index].Text = render.EscapeText(fields[index].Text)
	}
	_, err := fmt.Fprintf(output, "\n%s\n%s", heading, render.FormatFields(fields))
	return err
}
