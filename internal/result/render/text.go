package render

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

const (
	labelWidth = 15
	// listWidth is the number of bytes after which a list continues on the next line.
	listWidth = 100
)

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

// WriteText prints a single job in full. Of several jobs, it prints each cause once, then a line per job, then the totals.
// With batch.HasDetails, it prints the passed jobs, the others in full, the totals, and a list of the causes.
func WriteText(output io.Writer, batch Batch, hasColor bool) error {
	w := textWriter{batch: batch, hasColor: hasColor, mergesCoverage: len(batch.Reports) > 1}
	if len(batch.Reports) > 1 && !batch.HasDetails {
		w.writeByCause()
	} else {
		w.writeByJob()
	}
	_, err := io.WriteString(output, w.String())
	return err
}

func (w *textWriter) writeByJob() {
	batch := w.batch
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
		w.writeTotals()
		for _, cause := range batch.Causes {
			w.writeCause(cause)
		}
	}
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

// writeJobStatus prints all of a job but its findings.
func (w *textWriter) writeJobStatus(jobReport report.Report) {
	verdict := w.batch.Risks.GetVerdict(jobReport)
	fmt.Fprintf(
		w,
		"%s %s: %s\n",
		w.applyStyle(verdictStyles[verdict], strings.ToUpper(string(verdict))),
		EscapeText(jobReport.Name),
		DescribeJob(jobReport),
	)
	w.WriteString(FormatFields(DescribeReuse(jobReport)))
	w.WriteString(FormatFields(w.batch.DescribeLimits(jobReport)))
	if w.mergesCoverage {
		jobReport.Coverage = selectCheckCoverage(jobReport.Coverage)
	}
	w.WriteString(FormatFields(DescribeCoverage(jobReport.Coverage)))
	w.WriteString(FormatFields(DescribeLatentFindings(jobReport)))
}

func (w *textWriter) writeJob(jobReport report.Report) {
	w.writeJobStatus(jobReport)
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

func (w *textWriter) writeTotals() {
	w.startParagraph()
	fmt.Fprintln(w, w.applyStyle(styleBold, w.batch.DescribeVerdicts()))
	w.WriteString(FormatFields([]Field{{"Build", wrapList(w.batch.ListLabels())}, {"Baseline", w.batch.BaselineName}}))
	if w.mergesCoverage {
		w.WriteString(FormatFields(describeBatchCoverage(w.batch.Reports)))
	}
}

// wrapList returns all items, escaped and separated by commas, in lines of about listWidth bytes.
func wrapList(items []string) string {
	var text strings.Builder
	lineStart := 0
	for index, item := range items {
		switch {
		case index == 0:
		case text.Len()-lineStart+len(item) > listWidth:
			text.WriteString(",\n")
			lineStart = text.Len()
		default:
			text.WriteString(", ")
		}
		text.WriteString(EscapeText(item))
	}
	return text.String()
}
