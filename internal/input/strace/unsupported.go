package strace

import "strings"

// rejectChange reports a change to a traced file that no persistence model describes.
func (c *call) rejectChange(change, absolutePath string) {
	c.setError("%s is not modelled, and can change %s; if recovery does not need that file, pass --exclude", change, absolutePath)
}

// rejectCloning rejects an ioctl that replaces a file's content with extents of another.
func (m *model) rejectCloning(c *call) {
	if c.hasFlag(1, "FICLONE") || c.hasFlag(1, "FICLONERANGE") {
		if d := c.getDescriptor(0); m.locatePath(d.target).server != untraced {
			c.rejectChange("cloning extents (FICLONE)", d.target)
		}
	}
}

// rejectSocketFile rejects a bind that creates a Unix socket in a traced directory.
func (m *model) rejectSocketFile(t *thread, c *call) {
	if strings.Contains(c.getArgument(1), `sun_path="`) {
		m.rejectSpecialFile(c, m.resolveArgument(t, c, secondPath, false))
	}
}

// createSpecialFile models mknod.
func (m *model) createSpecialFile(_ *thread, c *call) {
	m.fifos[c.names.created] = c.hasAnyFlag("S_IFIFO")
	m.rejectSpecialFile(c, c.names.created)
}

func (m *model) rejectSpecialFile(c *call, absolutePath string) {
	if m.locatePath(absolutePath).server != untraced {
		c.rejectChange("creating a special file", absolutePath)
	}
}

func rejectAttributeRemoval(argument pathArgument) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		if f := m.findArgumentFile(t, c, argument); f != nil && isUserAttribute(string(c.getBytes(1))) {
			c.rejectChange("removing an extended attribute", m.getAbsolutePath(f))
		}
	}
}

func rejectAsynchronousIO(_ *model, _ *thread, c *call) {
	c.setError("asynchronous I/O is not modelled, and strace cannot see what it changes; configure the program to use write")
}
