package recorder

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"reflect"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// comparisonSize is the number of bytes that are compared at a time.
const comparisonSize = 256 << 10

// buildFinalDisks returns in-memory disks on which every call of t has persisted.
func buildFinalDisks(t *Trace) ([]disk.Disk, error) {
	graph, err := persistence.Build(t)
	if err != nil {
		return nil, err
	}
	everything := graph.NewSet()
	for node := range persistence.Node(graph.GetNodeCount()) {
		everything.Add(node)
	}
	return image.NewBuilder(graph).Build(everything).GetDisks(), nil
}

// isLarge reports whether rebuilding the disks of t takes more than a few milliseconds. A server in this process has no
// access to its disk but the traced one, so its comparison only tests the persistence graph, for which small traces suffice.
func isLarge(t *Trace) bool {
	const pageLimit = 4096
	return measureTrace(t) > pageLimit
}

// measureTrace returns the number of events, and of the pages that the calls transfer.
func measureTrace(t *Trace) int {
	pageCount := len(t.Events)
	for index := range t.Calls {
		pageCount += len(t.Calls[index].Data) / trace.PageSize
	}
	return pageCount
}

// verifyDisks returns an error unless the trace is valid and rebuilds the servers' disks.
func verifyDisks(t *Trace, endpoints []Endpoint) error {
	if err := trace.Validate(t); err != nil {
		return fmt.Errorf("the recorded trace is invalid: %w", err)
	}
	if !hasServerProcess(endpoints) && isLarge(t) {
		return nil
	}
	rebuiltDisks, err := buildFinalDisks(t)
	if err != nil {
		return err
	}
	c := comparison{attributeNames: getAttributeNames(t), actualBuffer: make([]byte, comparisonSize), rebuiltBuffer: make([]byte, comparisonSize)}
	for server, endpoint := range endpoints {
		c.actual, c.rebuilt = endpoint.Disk, rebuiltDisks[server]
		if err := c.compareTree("/"); err != nil {
			return fmt.Errorf("the trace does not rebuild the disk of %s, so a disk call was not recorded: %w", endpoint.Name, err)
		}
	}
	return nil
}

func getAttributeNames(t *Trace) (names []string) {
	for _, events := range [][]trace.Event{t.Setup, t.Events} {
		for index := range events {
			if event := &events[index]; event.Op == trace.Setxattr && !slices.Contains(names, event.Name) {
				names = append(names, event.Name)
			}
		}
	}
	return names
}

// comparison compares the names, kinds, contents and the given attributes of two disks.
type comparison struct {
	actual, rebuilt             disk.Disk
	attributeNames              []string
	actualBuffer, rebuiltBuffer []byte
}

// compareResults reads one property from both disks, and returns it if it is the same.
func compareResults[T any](c *comparison, name, property string, read func(disk.Disk) (T, error)) (T, error) {
	actual, actualErr := read(c.actual)
	rebuilt, rebuiltErr := read(c.rebuilt)
	if err := errors.Join(actualErr, rebuiltErr); err != nil {
		return actual, err
	}
	if !reflect.DeepEqual(actual, rebuilt) {
		return actual, fmt.Errorf("%s has the %s %#v, expected %#v", name, property, actual, rebuilt)
	}
	return actual, nil
}

func (c *comparison) compareTree(name string) error {
	kind, err := compareResults(c, name, "kind", func(d disk.Disk) (disk.Kind, error) { return d.GetKind(name) })
	if err != nil {
		return err
	}
	if err := c.compareAttributes(name); err != nil {
		return err
	}
	if kind != disk.Directory {
		return c.compareContent(name)
	}
	children, err := compareResults(c, name, "entries", func(d disk.Disk) ([]string, error) {
		names, err := d.List(name)
		return append([]string{}, names...), err
	})
	for index := 0; err == nil && index < len(children); index++ {
		err = c.compareTree(path.Join(name, children[index]))
	}
	return err
}

func (c *comparison) compareAttributes(name string) error {
	for _, attribute := range c.attributeNames {
		_, err := compareResults(c, name, "values of "+attribute, func(d disk.Disk) ([]string, error) {
			value, err := d.GetAttribute(name, attribute)
			if errors.Is(err, syscall.ENODATA) {
				return nil, nil
			}
			return []string{value}, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) compareContent(name string) error {
	size, err := compareResults(c, name, "size", func(d disk.Disk) (int64, error) { return d.GetSize(name) })
	for offset := int64(0); err == nil && offset < size; offset += comparisonSize {
		actualLength, actualErr := c.actual.ReadAt(name, c.actualBuffer, offset)
		rebuiltLength, rebuiltErr := c.rebuilt.ReadAt(name, c.rebuiltBuffer, offset)
		if err = errors.Join(actualErr, rebuiltErr); err == nil && !bytes.Equal(c.actualBuffer[:actualLength], c.rebuiltBuffer[:rebuiltLength]) {
			err = fmt.Errorf("%s differs in the %d bytes at offset %d", name, actualLength, offset)
		}
	}
	return err
}
