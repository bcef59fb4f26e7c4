package analysis

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// graphLifetime is how long a graph stays cached after a unit has asked for it. Consecutive units of
// a worker usually belong to one job.
const graphLifetime = 3 * time.Second

// graphCache shares the graph of a trace between the units that run in this process.
type graphCache struct {
	read    func(tracePath string) (*persistence.Graph, error)
	mutex   sync.Mutex
	entries map[digest.Hash]*graphEntry
}

type graphEntry struct {
	load   func() (*persistence.Graph, error)
	expiry *time.Timer
}

var (
	graphs            = graphCache{read: persistence.ReadGraph, entries: map[digest.Hash]*graphEntry{}}
	graphsWithoutData = graphCache{read: persistence.ReadGraphWithoutData, entries: map[digest.Hash]*graphEntry{}}
)

func (c *graphCache) getGraph(spec job.Spec, path string) (*persistence.Graph, error) {
	key := spec.Trace
	c.mutex.Lock()
	entry := c.entries[key]
	if entry == nil {
		entry = &graphEntry{
			load:   sync.OnceValues(func() (*persistence.Graph, error) { return c.read(path) }),
			expiry: time.AfterFunc(graphLifetime, func() { c.removeGraph(key) }),
		}
		c.entries[key] = entry
	}
	entry.expiry.Reset(graphLifetime)
	c.mutex.Unlock()
	graph, err := entry.load()
	if err != nil {
		c.removeGraph(key)
	}
	return graph, err
}

func (c *graphCache) removeGraph(key digest.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil {
		entry.expiry.Stop()
		delete(c.entries, key)
	}
}

// describeInputError ends the job for an invalid trace, and asks for a retry if the file could not be read.
func describeInputError(err error) (job.Result, error) {
	if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError {
		return job.Result{}, err
	}
	return job.Result{Error: err.Error()}, nil
}
