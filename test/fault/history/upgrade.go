package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// isRejectedByUpgrade reports whether a submission with programs of the earlier release has met the upgraded nodes.
func (c *checker) isRejectedByUpgrade(submission Submission) bool {
	return submission.HasEarlierRelease && submission.Error != nil && submission.Error.Code == api.Forbidden &&
		submission.End.After(c.UpgradedAt)
}

// wasCommittedByEarlierNodes reports whether the nodes of the earlier release have made the job of submission, and died before their answer.
func (c *checker) wasCommittedByEarlierNodes(submission Submission) bool {
	return submission.Start.Before(c.UpgradedAt) && !slices.ContainsFunc(c.States, func(state api.Job) bool {
		return state.Report.Name == submission.Name && state.SubmittedAt.After(c.UpgradedAt)
	})
}

// isPartialResult reports whether a job that has ended with partial could have continued to complete.
func isPartialResult(partial, complete Result) bool {
	var partialStates, completeStates report.States
	usesFormerIDs := hasFormerIDs(partial.Findings)
	partialFindings, partialError := decodeStableFindings(partial.Findings, usesFormerIDs)
	completeFindings, completeError := decodeStableFindings(complete.Findings, usesFormerIDs)
	if errors.Join(partialError, completeError, json.Unmarshal(partial.States, &partialStates), json.Unmarshal(complete.States, &completeStates)) != nil {
		return false
	}
	isUnexpected := func(found report.Finding) bool {
		return !slices.ContainsFunc(completeFindings, func(expected report.Finding) bool {
			isOtherFile := func(file string) bool { return !slices.Contains(expected.Files, file) }
			return found.ID == expected.ID && found.Layer == expected.Layer && !isLess(expected.FailedStates, found.FailedStates) &&
				!slices.ContainsFunc(found.Files, isOtherFile)
		})
	}
	return !isLess(completeStates.Total, partialStates.Total) && !isLess(completeStates.Passed, partialStates.Passed) &&
		!isLess(completeStates.Failed, partialStates.Failed) && !slices.ContainsFunc(partialFindings, isUnexpected)
}

// isEndedByUpgrade reports whether a job with a target of the earlier release has ended with status, and with the
// remedy. The checks of its progress and its witnesses still apply.
func (c *checker) isEndedByUpgrade(submission Submission, status report.Status) bool {
	// A worker refuses the target of a script that reaches the upgraded nodes.
	isRefused := status == report.Error && submission.IsScript && submission.End.After(c.UpgradedAt)
	isInterrupted := status == report.Incomplete && submission.Start.Before(c.UpgradedAt)
	return submission.HasEarlierRelease && !c.isCompleteBeforeUpgrade[submission.JobID] &&
		(isInterrupted || isRefused) && strings.Contains(c.latest[submission.JobID].Report.Error, "rebuild")
}

// checkUpgrade requires that a job that was submitted after the upgrade equals NextReferences in every byte.
// It also sets isCompleteBeforeUpgrade.
func (c *checker) checkUpgrade() {
	c.isCompleteBeforeUpgrade = map[string]bool{}
	for _, read := range c.Reads {
		for _, index := range read.States {
			if actual := &c.States[index].Report; read.End.Before(c.UpgradedAt) && actual.Status == report.Complete {
				c.isCompleteBeforeUpgrade[actual.JobID] = true
			}
		}
	}
	for jobID, submission := range c.acknowledged {
		actual, expected := c.latest[jobID].Report, c.NextReferences[submission.Workload]
		if c.UpgradedAt.IsZero() || submission.Start.Before(c.UpgradedAt) || actual.Status != report.Complete ||
			submission.IsScript && submission.HasEarlierRelease {
			continue
		}
		states, findings := encodeJSON(actual.States), encodeJSON(actual.Findings)
		if !bytes.Equal(states, expected.States) || !bytes.Equal(findings, expected.Findings) {
			c.addViolation(Determinism, "job %s, submitted after the upgrade, has %.400s and %.2000s, expected %.400s and %.2000s",
				submission.Name, states, findings, expected.States, expected.Findings)
		}
	}
}

// addedFiles maps a workload to the damaged files that the earlier release omits. In the replay of this one's witness, a rank
// has removed its first checkpoint, and lacks the second.
var addedFiles = map[string][]string{
	"classes-s0-029-lightning-unlink_first-2-sector512": {"/member0/epoch=2.ckpt", "/member1/epoch=2.ckpt"},
}

// getReference returns the element of References for submission. For a job of the next release, each application ID is that of the
// replacement which that release announces, with addedFiles. checkUpgrade also compares
// such a job with NextReferences in every byte.
func (c *checker) getReference(submission Submission) Result {
	expected := c.References[submission.Workload]
	var findings, replacements report.Findings
	if c.UpgradedAt.IsZero() || submission.Start.Before(c.UpgradedAt) || submission.HasEarlierRelease ||
		errors.Join(json.Unmarshal(expected.Findings, &findings), json.Unmarshal(c.NextReferences[submission.Workload].Findings, &replacements)) != nil {
		return expected
	}
	isUsed := map[string]bool{}
	for _, found := range findings {
		isUsed[found.ID] = true
	}
	for index, found := range findings {
		found.Files = slices.Compact(slices.Sorted(slices.Values(slices.Concat(found.Files, addedFiles[submission.Workload]))))
		findings[index].Files = found.Files
		isReplacement := func(next report.Finding) bool {
			return found.Layer == string(task.Application) && !isUsed[next.ID] && next.FailedStates.String() == found.FailedStates.String() &&
				slices.Equal(next.Files, found.Files) &&
				(report.IsSameSite(next.ID, found.ID) || next.GetFormerID() == found.ID || next.Engine4ID == found.ID)
		}
		if position := slices.IndexFunc(replacements, isReplacement); position >= 0 {
			findings[index].ID = replacements[position].ID
			isUsed[findings[index].ID] = true
		}
	}
	expected.Findings = encodeJSON(findings)
	return expected
}

// decodeStableFindings returns the part of a list of findings that an upgrade keeps. Another release may choose
// another witness for a finding, which checkReplays then requires to reproduce.
func decodeStableFindings(encoded json.RawMessage, usesFormerIDs bool) (findings report.Findings, err error) {
	err = json.Unmarshal(encoded, &findings)
	for index, found := range findings {
		if usesFormerIDs {
			found.ID = found.GetFormerID()
		}
		findings[index] = report.Finding{ID: found.ID, Layer: found.Layer, FailedStates: found.FailedStates, Files: found.Files}
	}
	slices.SortStableFunc(findings, func(a, b report.Finding) int { return strings.Compare(a.ID, b.ID) })
	return findings, err
}

// hasFormerIDs reports whether a release without cause IDs has named one of the findings.
func hasFormerIDs(encoded json.RawMessage) bool {
	var findings []report.Finding
	return json.Unmarshal(encoded, &findings) == nil && slices.ContainsFunc(findings, func(found report.Finding) bool { return found.CauseID == "" })
}

// selectStableFields returns the part of a list of findings that must equal the reference.
func (c *checker) selectStableFields(jobID string, findings json.RawMessage, usesFormerIDs bool) json.RawMessage {
	if c.HasUpgrade && !c.isCompleteBeforeUpgrade[jobID] {
		if stable, err := decodeStableFindings(findings, usesFormerIDs); err == nil {
			return encodeJSON(stable)
		}
	}
	var decoded report.Findings
	if c.HasUpgrade && json.Unmarshal(findings, &decoded) == nil {
		return encodeJSON(decoded) // The earlier release has also printed acceptance hashes.
	}
	return findings
}

// differsOnlyInBudget reports whether two results have the same total and findings, and counts that one set of
// verdicts can explain. Two releases may leave different states of a hard job unexplorable.
func differsOnlyInBudget(a, b Result) bool {
	var x, y report.States
	first, firstError := decodeStableFindings(a.Findings, hasFormerIDs(a.Findings))
	second, secondError := decodeStableFindings(b.Findings, hasFormerIDs(a.Findings))
	if errors.Join(firstError, secondError, json.Unmarshal(a.States, &x), json.Unmarshal(b.States, &y)) != nil {
		return false
	}
	agree := func(left, right report.Count) bool {
		return !isLess(left.Add(x.Unexplorable), right) && !isLess(right.Add(y.Unexplorable), left)
	}
	return x.Total.String() == y.Total.String() && agree(x.Passed, y.Passed) && agree(x.Failed, y.Failed) &&
		slices.EqualFunc(first, second, func(left, right report.Finding) bool {
			return left.ID == right.ID && left.Layer == right.Layer && slices.Equal(left.Files, right.Files) &&
				agree(left.FailedStates, right.FailedStates)
		})
}
