package persistence

import (
	"fmt"
	"strings"
)

// renameMode selects the micro-operations of a rename. No mode gives a directory two names, so the
// directories that a root reaches always form a tree.
type renameMode uint8

const (
	// atomicRename is one micro-operation.
	atomicRename renameMode = iota
	// linkThenUnlink sets the new entry and, ordered after that if a name of the file has been forced,
	// clears the old one. The rename of a directory is atomic, but until a name of the directory has
	// been forced, the next use of its old name can persist without it.
	linkThenUnlink
	// independentEntries clears a replaced entry, sets the new entry and clears the old one. Only
	// the first two are ordered, because they share an entry. A directory loses its old name first.
	independentEntries
)

// nameSyncMode selects which directory operations on an inode a sync call of that inode forces.
type nameSyncMode uint8

const (
	noNames nameSyncMode = iota
	// currentNames are the operations that gave the inode the names that it still has.
	currentNames
	// allNames are all that created, linked, renamed or unlinked it.
	allNames
)

// model is what a local file system adds to the rules that hold on all of them.
// docs/models.md gives the rules and their sources.
type model struct {
	name string
	// journalsData merges a sector's D and S, and puts all micro-operations in one chain.
	journalsData bool
	// ordersMetadata orders every N before every later N and S, except for those of a reverted append.
	ordersMetadata bool
	// exposesStaleData lets the allocation of a sector persist without its data, and new data
	// overwrite a freed sector before the call that freed it persists.
	exposesStaleData bool
	// restoresRemovedNames keeps a directory sync from forcing the removal of a name that link made, and
	// lets the removal of a reused name restore the inode that the name had before.
	restoresRemovedNames bool
	// defersDiscard lets the size of a truncate persist without the removal of the bytes beyond it.
	defersDiscard bool
	syncedNames   nameSyncMode
	rename        renameMode
}

var models = []model{
	{name: "ext4-ordered", ordersMetadata: true, syncedNames: allNames},
	{name: "ext4-journal", journalsData: true, syncedNames: allNames},
	{name: "ext4-writeback", ordersMetadata: true, syncedNames: allNames, exposesStaleData: true},
	{name: "btrfs", syncedNames: currentNames, restoresRemovedNames: true, defersDiscard: true, rename: linkThenUnlink},
	{name: "unordered"},
	{name: "posix", exposesStaleData: true, rename: independentEntries},
}

// GetModelNames returns the valid values of trace.Server.Model, the default first.
func GetModelNames() []string {
	names := make([]string, len(models))
	for index := range models {
		names[index] = models[index].name
	}
	return names
}

// ExposesStaleData reports whether the first write to a sector can leave neither zeros nor its data under the named model.
func ExposesStaleData(name string) bool {
	found, err := findModel(name)
	return err == nil && found.exposesStaleData
}

func findModel(name string) (*model, error) {
	for index := range models {
		if models[index].name == name {
			return &models[index], nil
		}
	}
	return nil, fmt.Errorf("model %.100q is not one of %s", name, strings.Join(GetModelNames(), ", "))
}
