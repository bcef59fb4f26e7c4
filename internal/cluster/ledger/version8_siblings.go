package ledger

import (
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

// siblingGroup has the inputs that one command has named together, whether or not they became jobs.
type siblingGroup struct {
	Developer string `json:"developer"`
	Batch     string `json:"batch"`
	// RelativePaths maps storedInput.Path to its RelativePath. It is never modified.
	RelativePaths map[digest.Hash]digest.Hash `json:"relative_paths"`
	// Uptime is that of the ledger at the latest such command.
	Uptime time.Duration `json:"uptime"`
}

func (g siblingGroup) isInBatch(developer, batch string) bool {
	return g.Developer == developer && g.Batch == batch
}

// addSiblingGroup appends group, and removes an equal earlier one.
func (l *Ledger) addSiblingGroup(group siblingGroup) {
	l.SiblingGroups = append(slices.DeleteFunc(l.SiblingGroups, func(other siblingGroup) bool {
		return other.isInBatch(group.Developer, group.Batch) && maps.Equal(other.RelativePaths, group.RelativePaths)
	}), group)
}

// findDeclaredPath returns the RelativePath that the latest group with path has for it, or zero.
func (l *Ledger) findDeclaredPath(key versionKey, path digest.Hash) digest.Hash {
	for _, group := range slices.Backward(l.SiblingGroups) {
		if group.isInBatch(key.developer, key.batch) && group.RelativePaths[path] != (digest.Hash{}) {
			return group.RelativePaths[path]
		}
	}
	return digest.Hash{}
}

// hasAmbiguousPath reports whether a sibling of submission has its RelativePath, as after commands with subsets of a group.
// A move could then be that of either.
func (l *Ledger) hasAmbiguousPath(key versionKey, submission pathSubmission) bool {
	for _, group := range l.SiblingGroups {
		if !group.isInBatch(key.developer, key.batch) || group.RelativePaths[submission.Path] == (digest.Hash{}) {
			continue
		}
		for path := range group.RelativePaths {
			if path != submission.Path && l.findDeclaredPath(key, path) == submission.RelativePath {
				return true
			}
		}
	}
	return false
}

// expireSiblingGroups removes the groups that are older than retention and have no path with a current job.
func (l *Ledger) expireSiblingGroups(retention time.Duration) {
	isOld := func(group siblingGroup) bool { return l.Uptime-group.Uptime > retention }
	if !slices.ContainsFunc(l.SiblingGroups, isOld) {
		return
	}
	type pathKey struct {
		developer, batch string
		path             digest.Hash
	}
	isCurrent := map[pathKey]bool{}
	for _, record := range l.Jobs {
		for _, submission := range record.listSubmissions() {
			if submission.IsCurrent {
				isCurrent[pathKey{record.Developer, record.Batch, submission.Path}] = true
			}
		}
	}
	l.SiblingGroups = slices.DeleteFunc(l.SiblingGroups, func(group siblingGroup) bool {
		for path := range group.RelativePaths {
			if isCurrent[pathKey{group.Developer, group.Batch, path}] {
				return false
			}
		}
		return isOld(group)
	})
}
