package wire

import (
	"time"

	"lakemoor.example/crashcut/sdk/disk"
)

// Host is all that a server may use to call other servers, to wait and to work in the background, so that a
// recorder can replace it.
//
// Each request and each timer is a task. The tasks of one server never run in parallel: another one runs
// only while the caller is in Exchange, WaitUntil or SyncConcurrently. They therefore need no mutex, and
// must not hold one across those calls. While the server starts, it may call only StartTimer.
type Host interface {
	// Exchange is Network.Exchange.
	Exchange(requests []Request) ([][]byte, error)
	// StartTimer runs task once, about delay from now. Crash safety must not depend on when it runs. The task must
	// end; for periodic work it starts the next timer. Its error stops the server.
	StartTimer(delay time.Duration, task func() error)
	// WaitUntil returns when condition holds. condition may read only the memory of the server.
	WaitUntil(condition func() bool) error
	// SyncConcurrently calls sync, which may only sync the disk, while other tasks run.
	SyncConcurrently(sync func() error) error
}

// hostedDisk is the result of AttachHost.
type hostedDisk struct {
	disk.Disk
	getHost func() Host
}

// AttachHost returns a view of local for which GetHost calls getHost.
func AttachHost(local disk.Disk, getHost func() Host) disk.Disk { return hostedDisk{local, getHost} }

// GetHost returns the Host of the server that is starting on local. If none is attached, the server
// has no peers, and its timers run as those of a LocalCluster do.
func GetHost(local disk.Disk) Host {
	if hosted, isHosted := local.(hostedDisk); isHosted {
		return hosted.getHost()
	}
	return new(LocalCluster)
}
