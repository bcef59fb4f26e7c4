package check

import (
	"path"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/ownership"
)

// listingFilter is the groupFilter of a restart that is one loop over the names of a shared directory, with independent
// iterations. An iteration counts as the restart of the owner of its name. Without an owner, it may only read shared paths.
type listingFilter struct {
	groupFilter
	// directory is the listed path. hasBegunEntry is false until the first iteration.
	directory     string
	hasBegunEntry bool
}

// confineListing makes call run only the iterations of g, and reports whether restart is such a loop.
func (c *Check) confineListing(g *RankGroup, call *lazy.Call, options *lazy.RestartOptions) bool {
	_, definition := findDefinition(c.loaded, script.RestartName)
	loop := script.FindListingLoop(definition)
	if loop == nil || !isIndependentLoopOver(definition, true) || g.isDependent {
		return false
	}
	options.ListingLoop = loop
	filter := &listingFilter{groupFilter: groupFilter{g}}
	call.Filter, options.BeginEntry, options.GroupCount = filter, filter.beginEntry, (g.owners.RankCount-1)/len(g.ranks)+1
	return true
}

func (f *listingFilter) BeginRestart(int) bool {
	f.owner, f.hasBegunEntry = ownership.Shared, false
	return !f.isDependent
}

func (f *listingFilter) beginEntry(name string) bool {
	f.owner, f.hasBegunEntry = f.owners.GetPathOwner(path.Join(f.directory, name)), true
	return f.hasOwner(f.owner)
}

func (f *listingFilter) AdmitPath(name string, isExclusive bool) bool {
	if !f.hasBegunEntry {
		f.directory, isExclusive = name, false
	}
	f.isDependent = f.isDependent || f.owner == ownership.Shared && f.owners.GetPathOwner(name) != ownership.Shared
	return f.groupFilter.AdmitPath(name, isExclusive)
}
