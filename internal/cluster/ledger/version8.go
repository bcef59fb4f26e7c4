package ledger

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// storedInput is how a command up to version8 describes an input.
type storedInput struct {
	// Path is the hash of the absolute path, and RelativePath that of the path below the common directory of siblings.
	Path         digest.Hash `json:"path"`
	RelativePath digest.Hash `json:"relative_path,omitzero"`
	// Settings is api.Entry.Settings, and FormerSettings its value in a job of version3.
	Settings       digest.Hash `json:"settings"`
	FormerSettings digest.Hash `json:"former_settings,omitzero"`
	CheckHash      string      `json:"check_hash,omitempty"`
}

// version8Job has the fields of Job that createBatches clears.
type version8Job struct {
	Input storedInput `json:"input,omitzero"`
	// SubmissionRevision is the log index of the submission that made the job the current one, up to version3.
	SubmissionRevision uint64 `json:"submission_revision,omitempty"`
	// Submissions is empty until the second submission of the job; see listSubmissions. It is replaced, never modified.
	Submissions []pathSubmission `json:"submissions,omitempty"`
}

// version8State has the fields of state that createBatches clears. Its slices are cloned by Capture.
type version8State struct {
	// SiblingGroups is in order of their latest declaration.
	SiblingGroups []siblingGroup `json:"sibling_groups,omitempty"`
	Declarations  []declaration  `json:"declarations,omitempty"`
}

type declaredInput struct {
	Name         string      `json:"name"`
	Path         digest.Hash `json:"path"`
	FlagSettings digest.Hash `json:"flag_settings"`
}

// declaration is an input that Session has declared for a batch, and has not submitted.
type declaration struct {
	declaredInput
	Developer string `json:"developer"`
	Batch     string `json:"batch"`
	Session   string `json:"session"`
}

type storedSubmission struct {
	Input storedInput `json:"input"`
}

// version8Request has the fields that api.SubmitRequest had up to version8.
type version8Request struct {
	Submissions    []storedSubmission `json:"submissions"`
	Siblings       []storedInput      `json:"siblings"`
	DeclaredInputs []declaredInput    `json:"declared_inputs"`
}

// replaySubmit is applyManifest for a command up to version8. isCreated has the submissions that have made a job.
func (l *Ledger) replaySubmit(submit Submit, results []api.SubmitResult, isCreated []bool, version int) {
	l.markSiblings(submit, version)
	session, isAccepted := submit.Request.Session, map[declaredInput]bool{}
	for index, submission := range submit.stored.Submissions {
		record, input := l.jobsByID[results[index].JobID], submission.Input
		if record == nil {
			continue
		}
		key := record.getVersionKey()
		isAccepted[declaredInput{Name: record.Name, Path: input.Path}] = true
		if input.RelativePath.IsZero() {
			input.RelativePath = l.findRelativePath(key, input.Path)
		}
		if isCreated[index] {
			record.Input, record.SubmissionRevision = input, l.Revision
			l.indexJobVersion(record)
		}
		switch {
		case version <= version3:
			if record.Session != session && record.ReplacedBy != "" {
				record.SubmissionRevision, record.Revision = l.Revision, l.Revision // The developer has reverted the input.
			}
			l.deriveReplacements(l.jobVersions[key])
		case isCreated[index]:
			l.replaceJobs(record, session, false)
		default:
			l.resubmitJob(record, input, session)
		}
	}
	l.replayDeclarations(submit, isAccepted)
}

func (l *Ledger) indexJobVersion(record *Job) {
	if key := record.getVersionKey(); record.isReplaceable() {
		l.jobVersions[key] = append(l.jobVersions[key], record)
	}
}

// replayDeclarations resolves a declaration only by its own path. No job depends on that.
func (l *Ledger) replayDeclarations(submit Submit, isAccepted map[declaredInput]bool) {
	request, isDeclared := submit.Request, map[declaredInput]bool{}
	for _, input := range submit.stored.DeclaredInputs {
		isDeclared[input] = true
	}
	l.Declarations = slices.DeleteFunc(l.Declarations, func(d declaration) bool {
		isResolved := d.Session == request.Session && isAccepted[declaredInput{Name: d.Name, Path: d.Path}]
		return d.Developer == submit.Developer && d.Batch == request.Batch && (isDeclared[d.declaredInput] || isResolved)
	})
	for _, input := range submit.stored.DeclaredInputs {
		l.Declarations = append(l.Declarations, declaration{input, submit.Developer, request.Batch, request.Session})
	}
}
