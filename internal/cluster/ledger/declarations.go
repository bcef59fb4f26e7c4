package ledger

import (
	"cmp"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// declarationKeyCount is the number of requests with api.SubmitRequest.DeclaredInputs whose duplicates are recognized.
const declarationKeyCount = 1024

// declaration is an input that Session has declared for a batch, and has not submitted.
type declaration struct {
	api.DeclaredInput
	Developer string `json:"developer"`
	Batch     string `json:"batch"`
	Session   string `json:"session"`
	// Uptime is that of the ledger at the request.
	Uptime time.Duration `json:"uptime"`
}

func (d declaration) isInBatch(submit Submit) bool {
	return d.Developer == submit.Developer && d.Batch == submit.Request.Batch
}

// addDeclarations records submit.Request.DeclaredInputs in place of the earlier declarations of those inputs.
func (l *Ledger) addDeclarations(submit Submit) {
	request := submit.Request
	if len(request.DeclaredInputs) == 0 || request.Batch == "" || slices.Contains(l.DeclarationKeys, request.RequestKey) {
		return
	}
	l.DeclarationKeys = append(l.DeclarationKeys[max(0, len(l.DeclarationKeys)+1-declarationKeyCount):], request.RequestKey)
	var added []declaration
	isAdded := map[api.DeclaredInput]bool{}
	for _, input := range request.DeclaredInputs {
		if !isAdded[input] {
			isAdded[input], added = true, append(added, declaration{input, submit.Developer, request.Batch, request.Session, l.Uptime})
		}
	}
	l.Declarations = append(slices.DeleteFunc(l.Declarations, func(d declaration) bool { return d.isInBatch(submit) && isAdded[d.DeclaredInput] }), added...)
}

// resolveDeclarations removes the declarations of submit's session whose results have a job. It also removes those of
// other sessions from whose path such an input has moved.
func (l *Ledger) resolveDeclarations(submit Submit, results []api.SubmitResult) {
	type inputKey struct {
		name string
		path digest.Hash
	}
	type settingsKey struct {
		name         string
		flagSettings digest.Hash
	}
	acceptedInputs := map[inputKey]api.Input{}
	for index, submission := range submit.Request.Submissions {
		if results[index].Error == nil {
			acceptedInputs[inputKey{submission.Name, submission.Input.Path}] = submission.Input
		}
	}
	// A delayed duplicate of submit finds no declaration of its session, and so removes none of a later session.
	resolvedInputs := map[settingsKey][]api.Input{}
	l.Declarations = slices.DeleteFunc(l.Declarations, func(d declaration) bool {
		if !d.isInBatch(submit) || d.Session != submit.Request.Session {
			return false
		}
		input, isAccepted := acceptedInputs[inputKey{d.Name, d.Path}]
		if key := (settingsKey{d.Name, d.FlagSettings}); isAccepted {
			resolvedInputs[key] = append(resolvedInputs[key], input)
		}
		return isAccepted
	})
	l.Declarations = slices.DeleteFunc(l.Declarations, func(d declaration) bool {
		return d.isInBatch(submit) && d.Session != submit.Request.Session &&
			slices.ContainsFunc(resolvedInputs[settingsKey{d.Name, d.FlagSettings}], func(input api.Input) bool { return l.hasInputMoved(d, input) })
	})
}

// hasInputMoved reports whether input, which has the name and the flags of d, counts as the input of d. It follows
// replaceJobs, which has already replaced the jobs of d.Path if that is so.
func (l *Ledger) hasInputMoved(d declaration, input api.Input) bool {
	key := versionKey{d.Developer, d.Batch, d.Name}
	for _, record := range l.jobVersions[key] {
		if settings := record.Input.Settings; (settings == input.Settings || settings == input.FormerSettings) &&
			slices.ContainsFunc(record.listSubmissions(), func(s pathSubmission) bool { return s.IsCurrent && s.Path == d.Path }) {
			return false
		}
	}
	relativePath := l.findRelativePath(key, d.Path)
	return relativePath == l.findRelativePath(key, input.Path) && !l.hasAmbiguousPath(key, pathSubmission{Path: d.Path, RelativePath: relativePath})
}

// listUnsubmittedNames returns api.JobList.UnsubmittedNames.
func (l *Ledger) listUnsubmittedNames(selection api.JobSelection, caller string) (names []string) {
	if selection.Batch == "" {
		return nil
	}
	owner := cmp.Or(selection.Developer, caller)
	for _, d := range l.Declarations {
		if d.Batch == selection.Batch && (owner == api.AllDevelopers || d.Developer == owner) {
			names = append(names, d.Name)
		}
	}
	return names
}

// expireDeclarations removes the declarations that are older than retention and whose batch has no current job.
func (l *Ledger) expireDeclarations(retention time.Duration) {
	isOld := func(d declaration) bool { return l.Uptime-d.Uptime > retention }
	if !slices.ContainsFunc(l.Declarations, isOld) {
		return
	}
	hasCurrentJob := map[[2]string]bool{}
	for _, record := range l.Jobs {
		if record.ReplacedBy == "" {
			hasCurrentJob[[2]string{record.Developer, record.Batch}] = true
		}
	}
	l.Declarations = slices.DeleteFunc(l.Declarations, func(d declaration) bool { return isOld(d) && !hasCurrentJob[[2]string{d.Developer, d.Batch}] })
}
