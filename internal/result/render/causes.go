package render

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

// writeByCause prints the simplest finding of each cause that the earlier batch does not have, and only lists the other causes.
func (w *textWriter) writeByCause() {
	for _, cause := range w.batch.Causes {
		w.startParagraph()
		if w.writeCause(cause); cause.IsEarlier || cause.Change == triage.Known {
			continue
		}
		shown := w.batch.selectOccurrence(cause)
		if len(cause.Jobs) > 1 {
			w.WriteString(FormatFields([]Field{{"Shown for", EscapeText(shown.JobName)}}))
		}
		w.WriteString(FormatFields(w.batch.DescribeFinding(w.batch.Reports[shown.JobIndex], *shown.Finding)))
	}
	w.startParagraph()
	for _, isPassed := range []bool{true, false} {
		for _, jobReport := range w.batch.Reports {
			if (w.batch.Risks.GetVerdict(jobReport) == report.VerdictPassed) == isPassed {
				w.writeJobStatus(jobReport)
			}
		}
	}
	w.writeTotals()
	if len(w.batch.Causes) > 0 {
		w.WriteString(FormatFields([]Field{{"Causes", w.batch.describeCauseCounts() + ", above; --details prints every finding of every job"}}))
	}
}

// writeCause prints the heading of a cause and its jobs.
func (w *textWriter) writeCause(cause triage.Cause) {
	finding := w.batch.selectOccurrence(cause).Finding
	w.writeHeading(finding.ID, w.batch.GetCauseTags(cause), finding.Title)
	label := "In "
	if cause.IsEarlier {
		label = "Was in "
	}
	w.WriteString(FormatFields([]Field{{label + FormatQuantity(len(cause.Jobs), "job") + " ", wrapList(cause.Jobs)}, {"Because", cause.Reason}}))
}

// selectOccurrence returns the simplest occurrence that is not an accepted risk, or the simplest of all.
func (b Batch) selectOccurrence(cause triage.Cause) triage.Occurrence {
	index := slices.IndexFunc(cause.Occurrences, func(entry triage.Occurrence) bool { return !b.Risks.AcceptsFinding(*entry.Finding) })
	return cause.Occurrences[max(0, index)]
}

// GetCauseTags is GetTags for a cause, which is accepted only if all its findings are.
func (b Batch) GetCauseTags(cause triage.Cause) []string {
	return b.formatTags(b.selectOccurrence(cause).Finding.ID, cause.Layer, cause.Change)
}

// describeCauseCounts returns the number of causes with each mark.
func (b Batch) describeCauseCounts() string {
	var parts []string
	for first, end := 0, 1; first < len(b.Causes); end++ {
		if change := b.Causes[first].Change; end == len(b.Causes) || b.Causes[end].Change != change {
			parts, first = append(parts, strings.TrimSpace(fmt.Sprint(end-first, " ", change))), end
		}
	}
	return strings.Join(parts, ", ")
}

// ListLabels returns the sorted labels of the builds of the batch.
func (b Batch) ListLabels() []string {
	labels := map[string]bool{}
	for index := range b.Reports {
		labels[b.Reports[index].Configuration.Label] = true
	}
	delete(labels, "")
	return slices.Sorted(maps.Keys(labels))
}

// FormatBaselineName returns the name of an earlier batch with its developer, who may be empty, and the labels of its reports.
func FormatBaselineName(name, developer string, reports []report.Report) string {
	if developer != "" {
		name += " of " + developer
	}
	if labels := (Batch{Reports: reports}).ListLabels(); len(labels) > 0 {
		name += " (build " + formatList(labels, maximumListedItems) + ")"
	}
	return name
}
