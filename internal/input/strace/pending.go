package strace

import (
	"path"
	"slices"
	"strings"
)

// The kernel executes a call at some time between the two lines that strace prints for it, so
// overlapping calls can return in another order than they took effect. Their results tell the real
// order: a create with O_EXCL that succeeds on an existing name follows the unlink that has not
// returned yet. The model then applies the pending call early.

// nameUse is what a call finds and changes among absolute paths, traced or not.
type nameUse struct {
	// existing and absent are what the result of the call proves about the time when it took effect.
	existing []string
	absent   string
	// created and removed are the names that the call may add, and that it takes away.
	created, removed string
	// precedesRemoval is whether the call took effect before an overlapping removal of its paths.
	precedesRemoval bool
	// isObservation is whether the call changes nothing, so that its result may describe any time since it began.
	isObservation bool
	// requested is the traced path in the argument of an open, if strace has printed another for its result. isRenamed is
	// whether a rename explains that.
	requested string
	isRenamed bool
}

func (u nameUse) listPaths() []string {
	return slices.DeleteFunc(append([]string{u.absent, u.created}, u.existing...), func(name string) bool { return !path.IsAbs(name) })
}

// nameResolver returns the nameUse of a call that is beginning.
type nameResolver func(*model, *thread, *call) nameUse

// getFailedUse returns what a call that has failed on absolutePath reveals.
func (c *call) getFailedUse(absolutePath string) nameUse {
	switch c.errno {
	case "ENOENT":
		return nameUse{absent: absolutePath, isObservation: true}
	case "EEXIST":
		return nameUse{existing: []string{absolutePath}, isObservation: true}
	}
	return nameUse{}
}

// resolveLookup returns the resolver of a call that changes no name.
func resolveLookup(argument pathArgument) nameResolver {
	return func(m *model, t *thread, c *call) nameUse {
		if !strings.HasPrefix(c.getArgument(argument.path), `"\x`) {
			return nameUse{} // With an empty path, the call is on the descriptor.
		}
		followsLink := c.name != "lstat" && !strings.HasPrefix(c.name, "readlink") && !c.hasAnyFlag("AT_SYMLINK_NOFOLLOW")
		target := m.resolveArgument(t, c, argument, followsLink)
		if c.errno != "" {
			return c.getFailedUse(target)
		}
		isChange := c.name == "truncate" || strings.HasSuffix(c.name, "setxattr")
		return nameUse{existing: []string{m.resolveArgument(t, c, argument, false), target}, precedesRemoval: isChange, isObservation: !isChange}
	}
}

// resolveOpen returns the resolver of an open call. strace names the file when the call returns.
func resolveOpen(argument pathArgument) nameResolver {
	return func(m *model, t *thread, c *call) nameUse {
		if c.errno != "" {
			return resolveLookup(argument)(m, t, c)
		}
		d := c.parseDescriptor(c.result)
		if d.isFile() && m.isFIFO(d.target) {
			m.releaseChannel(t, rendezvousChannel{d.target, !c.hasAnyFlag("O_RDONLY")})
		}
		var use nameUse
		if d.isFile() && !c.hasAnyFlag("O_TMPFILE") {
			if use = c.getOpenUse(d.target); m.locatePath(d.target).server != untraced {
				if requested := m.resolveArgument(t, c, argument, !c.hasAnyFlag("O_NOFOLLOW")); requested != d.target {
					use.requested = requested
				}
			}
		}
		use.precedesRemoval = d.isDeleted
		return use
	}
}

// getOpenUse returns the nameUse of an open of absolutePath that has succeeded.
func (c *call) getOpenUse(absolutePath string) nameUse {
	switch {
	case c.name != "creat" && !c.hasAnyFlag("O_CREAT"):
		return nameUse{existing: []string{absolutePath}}
	case c.hasAnyFlag("O_EXCL"):
		return nameUse{absent: absolutePath, created: absolutePath}
	}
	return nameUse{created: absolutePath}
}

// resolveCreation returns the resolver of mkdir, mknod or symlink.
func resolveCreation(argument pathArgument) nameResolver {
	return func(m *model, t *thread, c *call) nameUse {
		name := m.resolveArgument(t, c, argument, false)
		if c.errno != "" {
			return c.getFailedUse(name)
		}
		return nameUse{absent: name, created: name, precedesRemoval: true}
	}
}

// resolveRemoval returns the resolver of unlink or rmdir.
func resolveRemoval(argument pathArgument) nameResolver {
	return func(m *model, t *thread, c *call) nameUse {
		name := m.resolveArgument(t, c, argument, false)
		if c.errno != "" {
			return c.getFailedUse(name)
		}
		return nameUse{existing: []string{name}, removed: name, precedesRemoval: true}
	}
}

// resolveNewName returns the resolver of link or rename.
func resolveNewName(source, destination pathArgument) nameResolver {
	return func(m *model, t *thread, c *call) nameUse {
		oldPath := m.resolveArgument(t, c, source, c.hasAnyFlag("AT_SYMLINK_FOLLOW"))
		newPath := m.resolveArgument(t, c, destination, false)
		if c.errno == "EEXIST" {
			return c.getFailedUse(newPath)
		} else if c.errno != "" {
			return c.getFailedUse(oldPath)
		}
		use := nameUse{existing: []string{oldPath}, created: newPath, precedesRemoval: true}
		if strings.HasPrefix(c.name, "rename") {
			use.removed = oldPath
		}
		if use.removed == "" || c.hasAnyFlag("RENAME_NOREPLACE") {
			use.absent = newPath
		}
		return use
	}
}

func isAtOrBelow(directory, absolutePath string) bool {
	_, isInside := getRelativePath(directory, absolutePath)
	return directory != "" && isInside
}

// applyPendingCall applies the call that returns first among those that have begun, have not taken
// effect and satisfy matches. It reports whether there was one.
func (m *model) applyPendingCall(matches func(*call) bool) bool {
	var first *call
	for _, c := range m.pendingCalls {
		if c.errno == "" && matches(c) && (first == nil || c.effectTime.compareTime(first.effectTime) < 0) {
			first = c
		}
	}
	if first != nil {
		m.finishCall(first)
	}
	return first != nil
}

// applyPrecedingNameCalls applies the pending calls that must have taken effect before c.
func (m *model) applyPrecedingNameCalls(c *call) {
	use := c.names
	defer func() { m.nameChangeLines[use.created], m.nameChangeLines[use.removed] = m.line, m.line }()
	hasChangedSinceEntry := func(name string) bool {
		for name != "/" && m.nameChangeLines[name] < c.entryLine {
			name = path.Dir(name)
		}
		return name != "/"
	}
	if len(m.pendingCalls) == 0 || use.isObservation && slices.ContainsFunc(use.listPaths(), hasChangedSinceEntry) {
		return
	}
	for _, required := range append([]string{path.Dir(use.created)}, use.existing...) {
		createsPath := func(other *call) bool { return isAtOrBelow(other.names.created, required) }
		for l := m.locatePath(required); l.server != untraced && m.findFile(l) == nil; {
			if !m.applyPendingCall(createsPath) {
				break
			}
		}
	}
	if m.findFile(m.locatePath(use.absent)) != nil {
		m.applyPendingCall(func(other *call) bool { return isAtOrBelow(other.names.removed, use.absent) })
	}
	for use.removed != "" {
		if !m.applyPendingCall(func(other *call) bool { return other.names.isBeforeRemoval(use) }) {
			break
		}
	}
}

// isBeforeRemoval reports whether a call with u took effect before the unlink, rmdir or rename with removal.
func (u nameUse) isBeforeRemoval(removal nameUse) bool {
	isRename, isOpen := removal.created != "", u.absent == "" && u.removed == ""
	return u.precedesRemoval && slices.ContainsFunc(u.listPaths(), func(name string) bool {
		switch name {
		case removal.removed:
			return name != u.removed && (isOpen || name != u.created)
		case removal.created:
			return isOpen
		}
		return isAtOrBelow(removal.removed, name) && (isRename || name == u.removed)
	})
}

// beginNameChange models the start of a call with use.
func (m *model) beginNameChange(t *thread, use nameUse) {
	if use.created != "" && len(use.existing) > 0 {
		m.originalPaths[use.created] = m.getOriginalPath(use.existing[0])
		copyPaths(m.untracedFiles, use.existing[0], use.created)
		// sem_open maps a temporary file, and then links it to the semaphore's name.
		if region := m.regions[m.originalPaths[use.created]]; region != nil {
			region.isFilePointer = filePointerPattern.MatchString(use.created)
		}
	}
	exists := m.findFile(m.locatePath(use.created)) != nil || m.untracedFiles[use.created] != nil
	if opensExistingFile := use.absent == "" && use.removed == "" && exists; !opensExistingFile {
		m.releaseNames(t, use)
	}
}

// releaseNames lets other processes observe the changes of use.
func (m *model) releaseNames(t *thread, use nameUse) {
	for _, name := range []string{use.created, use.removed} {
		if name != "" {
			m.releaseChannel(t, nameChannel(name))
			m.releaseChannel(t, listingChannel(path.Dir(name)))
			m.releaseChannel(t, notificationChannel{})
		}
	}
}

// findOptionalCreations returns the mkdir calls that fail with EEXIST and whose thread then examines the same path, as mkdir -p does.
func findOptionalCreations(calls []*call) map[*call]bool {
	isOptional, previousCalls := map[*call]bool{}, map[int]*call{}
	for _, c := range calls {
		if previous := previousCalls[c.pid]; previous != nil && previous.errno == "EEXIST" && strings.HasPrefix(previous.name, "mkdir") {
			isLookup := slices.Contains([]string{"stat", "lstat", "newfstatat", "statx", "chdir"}, c.name)
			isOptional[previous] = isLookup && slices.Contains(c.arguments, previous.getArgument(len(previous.arguments)-2))
		}
		previousCalls[c.pid] = c
	}
	return isOptional
}

// addPossibleCreator models an optional creation of an untraced directory. From then on, its existence shows only what has
// preceded every attempt.
func (m *model) addPossibleCreator(t *thread, directory string) {
	if creationClock := m.channels[nameChannel(directory)]; m.locatePath(directory).server == untraced {
		for index := range creationClock {
			creationClock[index] = min(creationClock[index], t.process.clock[index])
		}
	}
}

// acquireNames orders what t does next after the changes that the result of a call with use depends on.
func (m *model) acquireNames(t *thread, use nameUse) {
	use.created = path.Dir(use.created)
	for _, name := range use.listPaths() {
		for ; name != "/"; name = path.Dir(name) {
			m.acquireChannel(t, nameChannel(name))
		}
	}
}
