package render

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/assumption"
	findings "lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

// Batch is a set of reports with the context in which they are shown.
type Batch struct {
	Gate
	// HasDetails is the value of --details.
	HasDetails bool
	// Baseline is the earlier batch to which the marks of Causes refer.
	Baseline     []report.Report
	BaselineName string
	// PrintedJobIDs has the jobs that are already on standard output.
	PrintedJobIDs map[string]bool
	Reports       []report.Report
	Causes        []triage.Cause
	Risks         triage.Risks
	// GetReplayCommand returns the instruction that reproduces a finding.
	GetReplayCommand func(jobReport report.Report, finding report.Finding) string
	// GetContinueCommand returns the instruction that raises the budget of a job.
	GetContinueCommand func(jobID string) string
}

// Field is one labelled statement about a finding. Text may have several lines.
type Field struct {
	Label string `json:"label"`
	Text  string `json:"text"`
}

// The labels of the fields that hold content.
const (
	ExpectedLabel  = "Expected"
	RecoveredLabel = "Recovered"
)

// DescribeJob returns the state of a job in one sentence.
func DescribeJob(jobReport report.Report) string {
	states := jobReport.States
	var parts []string
	if jobReport.Status != report.Complete {
		parts = append(parts, string(jobReport.Status))
	}
	isSuite := slices.ContainsFunc(jobReport.Coverage, func(entry report.CoverageEntry) bool { return entry.Kind == report.Suite })
	switch total := FormatCount(states.Total); {
	case states.Total.IsZero():
	case jobReport.Status != report.Complete && isSuite:
		// The total of a suite covers only the workloads that have been recorded.
		parts = append(parts, total+" crash states processed so far")
	case jobReport.Status != report.Complete && jobReport.Statistics.SuiteWorkloadCount > 0:
		processed, workloadCount := jobReport.GetProgress()
		parts = append(parts, fmt.Sprintf("%s of %s workloads processed", FormatCount(processed), FormatCount(workloadCount)))
	case jobReport.Status != report.Complete && states.Validate() == nil:
		// Further executions, restarts and tests of fixes can remain.
		parts = append(parts, total+" crash states processed so far")
	case jobReport.Status != report.Complete:
		parts = append(parts, fmt.Sprintf("%s of %s crash states processed", FormatShare(states.GetReportedCount(), states.Total), total))
	case !states.Failed.IsZero():
		parts = append(
			parts,
			fmt.Sprintf(
				"%s of %s crash states fail (%s)",
				formatFailedCount(jobReport, states.Failed),
				total,
				FormatShare(states.Failed, states.Total),
			),
		)
	case states.Unexplorable.IsZero() && total == "1":
		parts = append(parts, "its only crash state passes, because the trace changes no disk")
	case states.Unexplorable.IsZero():
		parts = append(parts, fmt.Sprintf("all %s crash states pass", total))
	default:
		parts = append(parts, fmt.Sprintf("%s of %s crash states pass", FormatCount(states.Passed), total))
	}
	if !states.Unexplorable.IsZero() {
		parts = append(
			parts,
			fmt.Sprintf("%s unexplorable (%s)", FormatCount(states.Unexplorable), FormatShare(states.Unexplorable, states.Total)),
		)
	}
	if len(jobReport.Findings) > 0 {
		parts = append(parts, FormatQuantity(len(jobReport.Findings), "finding"))
	}
	if bound := jobReport.DescribeBound(); bound != "" {
		parts = append(parts, EscapeText(bound))
	}
	return strings.Join(parts, "; ")
}

// formatFailedCount marks a count of failed states as a lower bound if some states have no verdict.
func formatFailedCount(jobReport report.Report, count report.Count) string {
	if jobReport.Status != report.Complete || !jobReport.States.Unexplorable.IsZero() {
		return "at least " + FormatCount(count)
	}
	return FormatCount(count)
}

// DescribeUnexplorable returns the count, the reason and the source of entry.
func DescribeUnexplorable(entry report.Unexplorable) string {
	text := fmt.Sprintf("%s states: %s", FormatCount(entry.States), entry.Reason)
	if entry.Source != "" {
		text += " (" + entry.Source + ")"
	}
	return text
}

// DescribeLimits returns why states of a job have no verdict.
func (b Batch) DescribeLimits(jobReport report.Report) []Field {
	var fields []Field
	if jobReport.Error != "" {
		fields = append(fields, Field{"Reason", jobReport.Error})
	}
	if jobReport.Coverage.HasKind(report.OlderEngine) {
		fields = append(fields, Field{"Note", "The job was submitted before an upgrade, and its engine misses failures. Submit it again."})
	}
	if jobReport.Status == report.Complete && len(jobReport.Findings) == 0 && len(jobReport.Contributions) > 0 {
		fields = append(fields, Field{"Reason", "The search of schedules has found a failure that no recorded execution shows."})
	}
	for _, further := range jobReport.Contributions {
		if _, missing := b.Risks.MatchFinding(report.Finding{Assumptions: further.Assumptions}); len(missing) > 0 {
			fields = append(fields, Field{"Not accepted", strings.Join(missing, "\n")})
		}
	}
	for _, entry := range jobReport.Unexplorable {
		fields = append(fields, Field{"Unexplorable", DescribeUnexplorable(entry)})
	}
	if len(jobReport.Unexplorable) > 0 && triage.HasAllFindings(jobReport) {
		fields = append(
			fields,
			Field{"Note", "The findings are complete; only their counts are lower bounds. Raise --tally-budget for exact counts."},
		)
	}
	if flags := jobReport.Coverage.ListItems(report.SuggestedDeclaration); len(flags) > 0 && len(jobReport.Findings) == 0 {
		fields = append(fields, Field{"Declare", "If its condition in the coverage holds, repeat this command with:\n" + strings.Join(flags, " ")})
	} else if b.GetContinueCommand != nil && jobReport.Status == report.Complete && hasReachedRunBudget(jobReport) {
		fields = append(fields, Field{"Continue", "The run budget has ended the search. To raise it:\n" + b.GetContinueCommand(jobReport.JobID)})
	}
	return fields
}

func hasReachedRunBudget(jobReport report.Report) bool {
	return slices.ContainsFunc(jobReport.Unexplorable, report.Unexplorable.NamesRunBudget)
}

// GetTags returns the layer of a finding of the job jobName, its change since the earlier batch, and whether it is accepted.
func (b Batch) GetTags(jobName string, finding report.Finding) []string {
	return b.formatTags(finding.ID, finding.Layer, b.GetChange(jobName, finding.ID))
}

// GetChange returns the mark of a finding of the job jobName, or "" if there is no earlier batch.
func (b Batch) GetChange(jobName, findingID string) triage.Change {
	for _, cause := range b.Causes {
		if slices.Contains(cause.ListFindingIDs(jobName), findingID) {
			return cause.Change
		}
	}
	return ""
}

// ListChanges returns the distinct marks of the causes that the job jobName has or had.
func (b Batch) ListChanges(jobName string) (changes []triage.Change) {
	for _, cause := range b.Causes {
		if cause.Change != "" && slices.Contains(cause.Jobs, jobName) {
			changes = append(changes, cause.Change)
		}
	}
	return slices.Compact(changes)
}

func (b Batch) formatTags(findingID, layer string, change triage.Change) []string {
	tags := []string{layer}
	if change != "" {
		tags = append(tags, string(change))
	}
	if b.isAccepted(findingID) {
		tags = append(tags, "accepted")
	}
	return tags
}

// isAccepted reports whether each job with the finding has an entry for it.
func (b Batch) isAccepted(findingID string) bool {
	isAccepted := false
	for _, jobReport := range b.Reports {
		for index := range jobReport.Findings {
			if finding := &jobReport.Findings[index]; finding.ID == findingID {
				if isAccepted = b.Risks.AcceptsFinding(*finding); !isAccepted {
					return false
				}
			}
		}
	}
	return isAccepted
}

// DescribeFinding returns what broke, why, how to fix it and how to reproduce it.
func (b Batch) DescribeFinding(jobReport report.Report, finding report.Finding) []Field {
	var fields []Field
	add := func(label, text string) {
		if text != "" {
			fields = append(fields, Field{label, text})
		}
	}
	if finding.IsOfSuite() {
		add("Workload", EscapeText(finding.Workload.Name)+", the smallest that fails; --witness-directory saves its script")
	}
	add("Files", wrapList(finding.Files))
	add("Damage", strings.TrimSpace(finding.Message))
	add(ExpectedLabel, finding.Expected)
	add(RecoveredLabel, finding.Recovered)
	add("Fault", EscapeText(finding.Fault))
	add("Crash", describeWitnessCrashes(finding))
	if finding.Crash != nil {
		add("Then", describeRestart(finding.Crash.Restart))
	}
	for _, ordering := range finding.Orderings {
		// An ordering with the end of the trace would say only that the fault has done the damage.
		if finding.Fault == "" || ordering.Second.Event >= 0 {
			add("Cause", describeOrdering(ordering, cmp.Or(ordering.Crash, finding.Crash)))
		}
	}
	if finding.Schedule != "" && finding.Crash != nil {
		add("Execution", fmt.Sprintf("%d, in which %s", finding.Crash.Execution, EscapeText(finding.Schedule)))
	}
	add("Unordered", EscapeText(finding.MissingSynchronization))
	if finding.IsFixVerified {
		add("Fix (tested)", finding.Fix)
	} else {
		add("Fix (untested)", finding.Fix)
	}
	add("Timeout", EscapeText(findings.DescribeTimeoutEdit(finding)))
	if !finding.FailedStates.IsZero() {
		add("Failed states", formatFailedCount(jobReport, finding.FailedStates))
	} else if jobReport.Status == report.Complete {
		add("Failed states", "counted under another finding that covers them too")
	}
	risks, missing := b.Risks.MatchFinding(finding)
	for _, risk := range risks {
		format := "accepted until %s: %s\nassumes %s"
		if risk.IsExpired {
			format = "the acceptance expired after %s: %s\nassumed %s"
		}
		add("Risk", fmt.Sprintf(format, risk.Expiry, risk.Reason, risk.Rule))
	}
	switch {
	case b.Risks.AcceptsFinding(finding):
		add("Unchecked", "states with no verdict past this failure, and no second crash: "+formatFailedCount(jobReport, finding.FailedStates))
	case slices.Contains(missing, assumption.None):
		add("Not accepted", "no ordering assumption was found that excludes this finding")
	case len(missing) > 0:
		add("Not accepted", "no rule assumes "+formatList(missing, maximumListedItems))
	}
	if b.GetReplayCommand != nil {
		add("Replay", b.GetReplayCommand(jobReport, finding))
	}
	return fields
}

// describeWitnessCrashes says which crash loses power if there are two, whose servers finding.CrashedServers unites.
func describeWitnessCrashes(finding report.Finding) string {
	text, first := describeCrash(finding.CrashedServers), finding.Crash
	switch {
	case len(finding.CrashedServers) == 0 || first == nil || first.Restart == nil || first.Restart.Crash == nil || len(first.Restart.Crash.Lost) == 0:
		return text
	case first.Restart.IsOnlyCrash:
		return text
	case first.Restart.FollowsJobKill:
		return "a kill of the job alone, and in the second crash " + text
	case len(first.Lost) == 0:
		return "a process kill, and in the second crash " + text
	}
	return text + ", in the first or the second crash"
}

func describeCrash(crashedServers []string) string {
	if len(crashedServers) == 0 {
		return "a process kill is enough; no server has to lose power"
	}
	return "power loss on " + strings.Join(crashedServers, ", ")
}

// describeOrdering names each side by its status in crash, which may be nil.
func describeOrdering(ordering report.Ordering, crash *report.Crash) string {
	firstRole, secondRole, requirement := "first", "second", "both must persist, or neither"
	switch ordering.Kind {
	case report.Order:
		firstRole, secondRole, requirement = "lost", "survived", "the lost operation must persist before the one that survived"
	case report.Durability:
		firstRole, secondRole, requirement = "lost", "returned", "the lost operation must persist before the other returns"
	case report.Atomicity:
		if ordering.IsContentWrong {
			ordering.Kind, requirement = "content", "nothing is lost, but the first call leaves a file that the check rejects after the second"
		}
	}
	isFirst := func(lost report.LostRange) bool { return lost.Event == ordering.First.Event }
	if ordering.Kind == report.Durability && crash != nil && ordering.First.Event >= 0 && !slices.ContainsFunc(crash.Lost, isFirst) {
		firstRole, requirement = "pending", "the pending operation must run and persist before the other returns"
	}
	if ordering.Kind == report.Order && ordering.First.Server == "" && ordering.Second.Server == "" && crash != nil && len(crash.Lost) == 0 {
		firstRole, secondRole, requirement = "first", "second", "the first call must return before the second begins"
	}
	text := fmt.Sprintf("%s: %s\n%s\n%s", ordering.Kind, requirement,
		describeOperation(firstRole, ordering.First), describeOperation(secondRole, ordering.Second))
	if ordering.Crash != nil {
		text += "\nin another crash than the witness: " + describeCrash(ordering.CrashedServers)
	}
	return text
}

func describeOperation(role string, operation report.Operation) string {
	text := fmt.Sprintf("%-9s %s", role, FormatCall(operation.Call, operation.Path, operation.Source))
	if operation.Structure != "" {
		text += ": " + operation.DescribeStructure()
	}
	if operation.Server != "" {
		text += fmt.Sprintf(
			"\n%-9s on %s: %s",
			"",
			EscapeText(operation.Server),
			FormatCall(operation.DiskCall, operation.DiskPath, operation.DiskSource),
		)
	}
	return text
}

// FormatCall returns a call's name with its path and its source line, of which either may be empty.
func FormatCall(name, path, source string) string {
	if path != "" {
		name += " " + path
	}
	if source != "" {
		name += " (" + source + ")"
	}
	return EscapeText(name)
}

// DescribeVerdicts returns the number of jobs with each verdict.
func (b Batch) DescribeVerdicts() string {
	counts := map[report.Verdict]int{}
	for _, jobReport := range b.Reports {
		counts[b.Risks.GetVerdict(jobReport)]++
	}
	var parts []string
	for _, verdict := range []report.Verdict{
		report.VerdictPassed, report.VerdictBounded, report.VerdictFailed,
		report.VerdictAccepted, report.VerdictUnknown, report.VerdictError,
	} {
		if counts[verdict] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", counts[verdict], verdict))
		}
	}
	return FormatQuantity(len(b.Reports), "job") + ": " + strings.Join(parts, ", ")
}
