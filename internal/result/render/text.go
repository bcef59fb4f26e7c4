package render

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

const labelWidth = 15

// The SGR parameters of a terminal.
const (
	styleBold   = "1"
	styleRed    = "1;31"
	styleGreen  = "1;32"
	styleYellow = "1;33"
)

var verdictStyles = map[report.Verdict]string{
	report.VerdictPassed: styleGreen, report.VerdictBounded: styleGreen, report.VerdictFailed: styleRed,
	report.VerdictError: styleRed, report.VerdictUnknown: styleYellow, report.VerdictAccepted: styleYellow,
}

type textWriter struct {
	strings.Builder
	batch    Batch
	hasColor bool
	// mergesCoverage is whether the summary shows the coverage of all jobs together.
	mergesCoverage bool
}

// WriteText prints one line for each job that passed, then the other jobs in full, then a summary
// if there are several jobs or an earlier batch.
func WriteText(output io.Writer, batch Batch, hasColor bool) error {
	w := textWriter{batch: batch, hasColor: hasColor, mergesCoverage: len(batch.Reports) > 1}
	var others []report.Report
	for _, jobReport := range batch.Reports {
		if batch.PrintedJobIDs[jobReport.JobID] {
			continue
		}
		if batch.Risks.GetVerdict(jobReport) == report.VerdictPassed {
			w.writeJob(jobReport)
		} else {
			others = append(others, jobReport)
		}
	}
	for _, jobReport := range others {
		w.startParagraph()
		w.writeJob(jobReport)
	}
	hasChanges := slices.ContainsFunc(batch.Causes, func(cause triage.Cause) bool { return cause.Change != "" })
	if len(batch.Reports) > 1 || hasChanges {
		w.writeSummary()
	}
	_, err := io.WriteString(output, w.String())
	return err
}

// WriteJobText prints one job of a batch of several, ahead of WriteText.
func WriteJobText(output io.Writer, batch Batch, jobReport report.Report, hasColor bool) error {
	w := textWriter{batch: batch, hasColor: hasColor, mergesCoverage: true}
	if w.writeJob(jobReport); batch.Risks.GetVerdict(jobReport) != report.VerdictPassed {
		w.startParagraph()
	}
	_, err := io.WriteString(output, w.String())
	return err
}

// FormatFields returns fields as indented lines with aligned values.
func FormatFields(fields []Field) string {
	var text strings.Builder
	for _, field := range fields {
		label := field.Label
		for line := range strings.Lines(field.Text) {
			line = strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "    ")
			fmt.Fprintf(&text, "    %-*s%s\n", labelWidth, label, EscapeText(line))
			label = ""
		}
	}
	return text.String()
}

func (w *textWriter) startParagraph() {
	if w.Len() > 0 {
		w.WriteString("\n")
	}
}

func (w *textWriter) applyStyle(style, text string) string {
	if !w.hasColor {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}

func (w *textWriter) writeJob(jobReport report.Report) {
	verdict := w.batch.Risks.GetVerdict(jobReport)
	fmt.Fprintf(
		w,
		"%s %s: %s\n",
		w.applyStyle(verdictStyles[verdict], strings.ToUpper(string(verdict))),
		EscapeText(jobReport.Name),
		DescribeJob(jobReport),
	)
	w.WriteString(FormatFields(DescribeReuse(jobReport)))
	w.WriteString(FormatFields(DescribeLimits(jobReport)))
	if w.mergesCoverage {
		jobReport.Coverage = selectCheckCoverage(jobReport.Coverage)
	}
	w.WriteString(FormatFields(DescribeCoverage(jobReport.Coverage)))
	if len(jobReport.Findings) > 0 && jobReport.Findings[0].IsOfSuite() {
		w.writeSuiteFindings(jobReport)
		return
	}
	for _, finding := range jobReport.Findings {
		w.writeFinding(jobReport, finding)
	}
}

func (w *textWriter) writeFinding(jobReport report.Report, finding report.Finding) {
	w.startParagraph()
	w.writeHeading(finding.ID, w.batch.GetTags(jobReport.Name, finding), finding.Title)
	w.WriteString(FormatFields(w.batch.DescribeFinding(jobReport, finding)))
}

func (w *textWriter) writeHeading(findingID string, tags []string, title string) {
	heading := fmt.Sprintf("%s [%s] %s", findingID, strings.Join(tags, ", "), title)
	fmt.Fprintf(w, "  %s\n", w.applyStyle(styleBold, EscapeText(heading)))
}

func (w *textWriter) writeSummary() {
	w.startParagraph()
	fmt.Fprintln(w, w.applyStyle(styleBold, w.batch.DescribeVerdicts()))
	if w.mergesCoverage {
		w.WriteString(FormatFields(describeBatchCoverage(w.batch.Reports)))
	}
	for _, cause := range w.batch.Causes {
		w.writeHeading(cause.ID, w.batch.GetCauseTags(cause), cause.Title)
		fmt.Fprintf(w, "      %s\n", EscapeText(DescribeJobs(cause)))
	}
}

// GetCauseTags is GetTags for a cause, which is accepted only if all its findings are.
func (b Batch) GetCauseTags(cause triage.Cause) []string {
	index := slices.IndexFunc(cause.FindingIDs, func(id string) bool { return !b.isAccepted(id) })
	return b.formatTags(cause.FindingIDs[max(0, index)], cause.Layer, cause.Change)
}

// DescribeJobs returns the jobs that have, or had, a cause.
func DescribeJobs(cause triage.Cause) string {
	preposition := "in"
	if cause.IsEarlier {
		preposition = "was in"
	}
	text := fmt.Sprintf("%s %s: %s", preposition, FormatQuantity(len(cause.Jobs), "job"), formatList(cause.Jobs, maximumListedJobs))
	if len(cause.FindingIDs) > 1 {
		text += "; the same code site as " + formatList(cause.FindingIDs[1:], maximumListedJobs)
	}
	if cause.Reason != "" {
		text += "; " + cause.Reason
	}
	return text
}
