package process

import (
	"os"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

// residentTimeout is how long a Resident stays idle. It exceeds idleTimeout, because an interpreter takes seconds to load its libraries.
const residentTimeout = 10 * time.Second

// Resident is a directory, and the processes that its user runs there with a protocol of its own. It is not safe for concurrent use.
type Resident struct {
	// Launcher starts those processes. Its scratch directory belongs to the resident.
	Launcher sandbox.Launcher
	// Server is nil in a new resident. The resident stops it before it removes the directory.
	Server interface{ Stop() }

	pool   *Pool
	key    string
	expiry *time.Timer
}

// AcquireResident returns an idle resident with key if allowsReuse, or else a new one with the limits and paths of launcher.
// The caller must call Release or Stop.
func (p *Pool) AcquireResident(key string, allowsReuse bool, launcher sandbox.Launcher) (_ *Resident, err error) {
	if idle := p.takeResident(key, allowsReuse); idle != nil {
		return idle, nil
	}
	p.StopSurplusProcesses("")
	if launcher.ScratchDirectory, err = os.MkdirTemp(p.scratchRoot, "resident"); err != nil {
		return nil, err
	}
	return &Resident{Launcher: launcher, pool: p, key: key}, nil
}

func (p *Pool) takeResident(key string, allowsReuse bool) *Resident {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.residents, func(idle *Resident) bool { return idle.key == key })
	if index < 0 || !allowsReuse {
		return nil
	}
	return p.removeResident(index)
}

// removeResident requires p.mutex.
func (p *Pool) removeResident(index int) *Resident {
	removed := p.residents[index]
	removed.expiry.Stop()
	p.residents = slices.Delete(p.residents, index, index+1)
	return removed
}

// retireResidents stops the oldest idle residents until keptCount remain. It requires p.mutex.
func (p *Pool) retireResidents(keptCount int) {
	for len(p.residents) > keptCount {
		p.retirements.Go(p.removeResident(0).Stop)
	}
}

// Release lets a later unit acquire r, if the pool keeps any. The caller must not use it afterwards.
func (r *Resident) Release() {
	if !r.pool.keepResident(r) {
		r.Stop()
	}
}

func (p *Pool) keepResident(released *Resident) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.slotCount == 0 {
		return false
	}
	released.expiry = time.AfterFunc(residentTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.residents, released); index >= 0 {
			p.retirements.Go(p.removeResident(index).Stop)
		}
	})
	p.residents = append(p.residents, released)
	p.retireResidents(p.slotCount + 1) // One slot can alternate between two jobs.
	return true
}

// Stop ends the server, and removes the directory.
func (r *Resident) Stop() {
	if r.Server != nil {
		r.Server.Stop()
	}
	_ = sandbox.RemoveTree(r.Launcher.ScratchDirectory) // What remains is removed with the scratch root.
}
