package graph

import "strings"

// location is a path, the existence of a file, or its size.
type location struct {
	phase  int
	path   string
	fileID uint64
	isSize bool
}

type accesses struct {
	firstRank           int32
	isShared, isChanged bool
}

// conflictDetector finds calls that no barrier orders and that do not commute. The graph has only their recorded order.
type conflictDetector struct {
	locations   map[location]accesses
	hasConflict bool
}

func (d *conflictDetector) addAccess(c *call, key location, isChange bool) {
	if d.locations == nil {
		d.locations = map[location]accesses{}
	}
	key.phase = c.phase
	known, exists := d.locations[key]
	if !exists {
		known.firstRank = c.Rank
	}
	known.isShared, known.isChanged = known.isShared || known.firstRank != c.Rank, known.isChanged || isChange
	d.locations[key], d.hasConflict = known, d.hasConflict || known.isShared && known.isChanged
}

// addCall omits the bytes that c writes, which file.indexSectors compares.
func (d *conflictDetector) addCall(c *call) {
	switch c.Name {
	case "write", "read", "fsync", "truncate":
		d.addAccess(c, location{fileID: c.FileID}, false)
		d.addAccess(c, location{fileID: c.FileID, isSize: true}, c.Name == "truncate")
	case "open", "fsync_dir":
		d.addPath(c, c.Path, false)
	case "create", "mkdir":
		d.addPath(c, c.Path, true)
		d.addAccess(c, location{fileID: c.FileID, isSize: true}, true)
	case "unlink", "rmdir":
		d.addPath(c, c.Path, true)
		d.addAccess(c, location{fileID: c.FileID}, true)
	case "rename":
		d.addPath(c, c.Path, true)
		if d.addPath(c, c.NewPath, true); c.ReplacedID != 0 {
			d.addAccess(c, location{fileID: c.ReplacedID}, true)
		}
	}
}

func (d *conflictDetector) addPath(c *call, name string, isChange bool) {
	for ; len(name) > 1; name, isChange = name[:max(0, strings.LastIndexByte(name, '/'))], false {
		d.addAccess(c, location{path: name}, isChange)
	}
}

// HasConflicts reports whether calls race that do not commute, so that the workload has other classes.
func (g *Graph) HasConflicts() bool {
	var detector conflictDetector
	for index := range g.history.calls {
		detector.addCall(&g.history.calls[index])
	}
	for _, f := range g.history.files {
		for _, s := range f.sectors {
			detector.hasConflict = detector.hasConflict || s.hasConflict
		}
	}
	return detector.hasConflict
}
