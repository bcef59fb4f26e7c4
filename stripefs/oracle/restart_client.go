package oracle

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// checkedClient uses a restarted cluster, and keeps its snapshot equal to what the calls must produce.
// After the first error it does nothing.
type checkedClient struct {
	*restartedCluster
	session *stripefs.Session
	// oldFiles and oldDirectories are the paths that the scenario uses.
	oldFiles, oldDirectories []string
	writeCount               int
	err                      error
}

// unfinishedCall has the arguments of a runCall that has not succeeded.
type unfinishedCall struct {
	path   string
	method any
}

// runCall runs call, which uses method of stripefs.Client. The trace and a failure name that method.
func (c *checkedClient) runCall(name string, method any, call func() error) {
	if c.err != nil {
		return
	}
	site := record.GetFunctionSite(method)
	c.session.SetNextSite(site)
	c.failedErrno = 0
	c.unfinishedCall = &unfinishedCall{name, method}
	err := call()
	if err == nil {
		c.unfinishedCall = nil
	}
	if errors.Is(err, c.failedErrno) {
		site = c.failedSite
	}
	c.err = wrapError(err, damageUnusable, name)
	if failure, isFailure := errors.AsType[*task.Failure](c.err); isFailure {
		failure.Site = site
	}
}

// getFreePath returns a name in directory that does not exist.
func (c *checkedClient) getFreePath(directory string) string {
	for index := 0; ; index++ {
		name := path.Join(directory, fmt.Sprint("after-restart-", index))
		if _, exists := c.entries[name]; !exists {
			return name
		}
	}
}

// listChildren returns the sorted paths in a directory.
func (c *checkedClient) listChildren(directory string) (children []string) {
	for name := range c.entries {
		if name != "/" && path.Dir(name) == directory {
			children = append(children, name)
		}
	}
	slices.Sort(children)
	return children
}

// addEntry follows the creation of name.
func (c *checkedClient) addEntry(name string) {
	c.runCall(name, stripefs.StartServer, func() error {
		entry, err := c.session.GetClient().LookupPath(name)
		if existing := c.paths[uint64(entry.ID)]; existing != "" {
			return newIdentityFailure(existing)
		}
		c.entries[name], c.paths[uint64(entry.ID)] = entry, name
		return err
	})
}

func (c *checkedClient) makeDirectory(name string) {
	c.runCall(name, (*stripefs.Client).Mkdir, func() error { return c.session.Mkdir(name) })
	c.addEntry(name)
}

// createFile makes a file with a hole in its first two stripes.
func (c *checkedClient) createFile(name string) (file *stripefs.File) {
	c.runCall(name, (*stripefs.Client).Create, func() (err error) {
		file, err = c.session.Create(name, stripefs.Layout{StripeCount: 3, StripeSize: pageSize})
		return err
	})
	c.addEntry(name)
	c.contents[name] = new(fileContent)
	c.writeFile(file, 2*pageSize, 100)
	return file
}

func (c *checkedClient) openFile(name string) (file *stripefs.File) {
	c.runCall(name, (*stripefs.Client).Open, func() (err error) {
		file, err = c.session.Open(name)
		return err
	})
	return file
}

func (c *checkedClient) writeFile(file *stripefs.File, offset, length int) {
	if c.err != nil {
		return
	}
	c.writeCount++
	name, data := file.GetPath(), bytes.Repeat([]byte{byte(0xc0 + c.writeCount)}, length)
	c.runCall(name, (*stripefs.Client).Write, func() error { return file.WriteAt(data, int64(offset)) })
	c.contents[name].writeRange(offset, data)
}

func (c *checkedClient) truncateFile(file *stripefs.File, size int) {
	if c.err == nil {
		c.runCall(file.GetPath(), (*stripefs.Client).Truncate, func() error { return file.Truncate(int64(size)) })
		c.contents[file.GetPath()].setSize(size)
	}
}

// readBackLength is the length of the reads of syncFile, at the start and the end of a file.
const readBackLength = 3 * pageSize

// syncFile also requires that the servers return the file's content.
func (c *checkedClient) syncFile(file *stripefs.File) {
	if c.err != nil {
		return
	}
	name := file.GetPath()
	c.runCall(name, (*stripefs.Client).Sync, file.Sync)
	entry, content := c.entries[name], c.contents[name]
	for _, offset := range slices.Compact([]int{0, max(0, content.size+1-readBackLength)}) {
		c.runCall(name, (*stripefs.Client).ReadAll, func() error {
			data, err := c.session.GetClient().ReadAll(entry, int64(offset), readBackLength)
			expected := content.readRange(offset, readBackLength)
			if err != nil || bytes.Equal(data, expected) {
				return err
			}
			// If the stored pages are wrong too, the second crashes show which call damaged them.
			local := stripefs.NewLocalClient(c.Restart)
			if size, err := local.GetSize(entry); size != int64(content.size) {
				return err
			}
			if stored, err := readPageRange(local, entry, int64(offset), int64(offset+len(expected))); !bytes.Equal(stored, expected) {
				return err
			}
			return newFailure(damageWrongRead, name, "the stored bytes from a read of several stripes", "different bytes")
		})
	}
}

// syncDirectory also requires that the servers return the directory's names.
func (c *checkedClient) syncDirectory(name string) {
	c.runCall(name, (*stripefs.Client).SyncDirectory, func() error { return c.session.SyncDirectory(name) })
	c.runCall(name, (*stripefs.Client).ListPath, func() error {
		names, err := c.session.GetClient().ListPath(name)
		children := c.listChildren(name)
		if err != nil || slices.EqualFunc(names, children, func(listed, child string) bool { return listed == path.Base(child) }) {
			return err
		}
		return newFailure(damageWrongRead, name, fmt.Sprintf("a listing of its %d names", len(children)), fmt.Sprintf("%q", names))
	})
}

func (c *checkedClient) syncAll() {
	c.runCall("/", (*stripefs.Client).SyncAll, c.session.SyncFileSystem)
}

func (c *checkedClient) renamePath(oldPath, newPath string) {
	c.runCall(oldPath, (*stripefs.Client).Rename, func() error { return c.session.Rename(oldPath, newPath) })
	for name, entry := range c.entries {
		if rest, isBelow := strings.CutPrefix(name, oldPath); isBelow && (rest == "" || rest[0] == '/') {
			c.entries[newPath+rest], c.contents[newPath+rest] = entry, c.contents[name]
			delete(c.entries, name)
		}
	}
}

func (c *checkedClient) removePath(name string) {
	if c.entries[name].Kind == disk.File {
		c.runCall(name, (*stripefs.Client).Unlink, func() error { return c.session.Unlink(name) })
	} else {
		c.runCall(name, (*stripefs.Client).Rmdir, func() error { return c.session.Rmdir(name) })
	}
	delete(c.entries, name)
}
