package strace

import (
	"cmp"
	"os"
	"path"
	"regexp"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// maxSymlinkCount is the number of symbolic links that Linux follows in one path.
const maxSymlinkCount = 40

var descriptorPathPattern = regexp.MustCompile(`^(?:/proc/self|/proc/thread-self|/dev)/fd/(\d+)$`)

// findDescriptorPath returns the open traced file that a path such as /proc/self/fd/3 names, or nil.
func (t *thread) findDescriptorPath(c *call, absolutePath string) *openDescription {
	if match := descriptorPathPattern.FindStringSubmatch(absolutePath); match != nil {
		if description := t.descriptors[int(c.parseInteger(match[1]))].description; description != nil && description.file != nil {
			return description
		}
	}
	return nil
}

// resolveArgument returns the real absolute path that an argument of c named.
func (m *model) resolveArgument(t *thread, c *call, argument pathArgument, followsLastLink bool) string {
	current := t.workingDirectory.path
	if t.workingDirectory.file != nil {
		current = m.getAbsolutePath(t.workingDirectory.file)
	}
	// strace before 5.15 prints AT_FDCWD without its path.
	if argument.directory != noArgument && c.getArgument(argument.directory) != "AT_FDCWD" {
		current = c.getDescriptor(argument.directory).target
	}
	if argument.path == noArgument {
		return current
	}
	rest := string(c.getBytes(argument.path))
	for linkCount := 0; rest != "" && linkCount <= maxSymlinkCount; {
		if strings.HasPrefix(rest, "/") {
			current = "/"
		}
		var name string
		name, rest, _ = strings.Cut(strings.TrimLeft(rest, "/"), "/")
		rest = strings.TrimLeft(rest, "/")
		next := path.Join(current, name)
		if target := m.readLink(t, c, next); target != "" && (rest != "" || followsLastLink) {
			rest = target + "/" + rest
			linkCount++
		} else {
			current = next
		}
	}
	return current
}

// readLink returns the content of the symbolic link at absolutePath, or "" if there is none. A link
// outside the traced directories is read as it is after the command.
func (m *model) readLink(t *thread, c *call, absolutePath string) string {
	if l := m.locatePath(absolutePath); l.server != untraced {
		if f := m.findFile(l); f != nil {
			return f.linkTarget
		}
		return ""
	}
	if description := t.findDescriptorPath(c, absolutePath); description != nil {
		return m.getAbsolutePath(description.file)
	}
	if strings.HasPrefix(absolutePath, "/proc/") || absolutePath == "/dev/fd" {
		return "" // These links would describe this process.
	}
	target, isKnown := m.untracedLinks[absolutePath]
	if !isKnown {
		target, _ = os.Readlink(absolutePath) // An error means that it is not a link.
		m.untracedLinks[absolutePath] = target
	}
	return target
}

func (m *model) locateArgument(t *thread, c *call, argument pathArgument, followsLastLink bool) location {
	return m.locatePath(m.resolveArgument(t, c, argument, followsLastLink))
}

// addNameEvent records and applies an event that changes names, and returns the file at event.Path.
func (m *model) addNameEvent(t *thread, c *call, event trace.Event) *file {
	c.removedFile = m.findFile(location{event.Process, cmp.Or(event.NewPath, event.Path)})
	f, err := m.applyNameChange(event, len(m.timeline.entries))
	if err != nil {
		c.setError("the call succeeded, but fails on the traced state of %s (does an untraced process change it?): %w", m.roots[event.Process], err)
		return nil
	}
	m.addEvent(t, c, f, event)
	return f
}

// changeName returns the handler of a call that creates or removes one name.
func changeName(op trace.Op) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		l := m.locatePath(cmp.Or(c.names.created, c.names.removed))
		if l.server == untraced {
			delete(m.untracedFiles, l.path)
			if m.untracedLinks[l.path] = ""; op == trace.Symlink {
				m.untracedLinks[l.path] = string(c.getBytes(0))
			}
			return
		}
		event := trace.Event{Op: op, Process: l.server, Path: l.path}
		if op == trace.Symlink {
			event.Name = string(c.getBytes(0))
		} else if c.hasAnyFlag("AT_REMOVEDIR") {
			event.Op = trace.Rmdir
		}
		m.addNameEvent(t, c, event)
	}
}

// addName returns the handler of link or rename.
func addName(op trace.Op) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		oldPath, newPath := c.names.existing[0], c.names.created
		from, to := m.locatePath(oldPath), m.locatePath(newPath)
		switch {
		case from.server == untraced && to.server == untraced:
			if copyPaths(m.untracedLinks, oldPath, newPath); op == trace.Rename && oldPath != newPath {
				deletePaths(m.untracedLinks, oldPath)
				deletePaths(m.untracedFiles, oldPath)
			}
		case from.server != to.server:
			c.setError("%s and %s are not on one server; trace a directory that holds both, or exclude both", oldPath, newPath)
		case c.hasAnyFlag("RENAME_EXCHANGE") || c.hasAnyFlag("RENAME_WHITEOUT"):
			c.rejectChange(c.getArgument(4), oldPath)
		case op == trace.Link && m.findFile(from) == nil:
			c.rejectChange("naming a file from O_TMPFILE", newPath)
		default:
			m.addNameEvent(t, c, trace.Event{Op: op, Process: from.server, Path: from.path, NewPath: to.path})
		}
	}
}
