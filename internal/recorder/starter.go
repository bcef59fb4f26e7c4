package recorder

import (
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// StartFunction starts a server that needs no wire.Host.
type StartFunction = func(local disk.Disk) (wire.Handler, error)

type (
	hostedStartFunction        = func(local disk.Disk, host wire.Host) (wire.Handler, error)
	indexedStartFunction       = func(server int, local disk.Disk) (wire.Handler, error)
	indexedHostedStartFunction = func(server int, local disk.Disk, host wire.Host) (wire.Handler, error)
)

// ServerStarter is a function that starts one server on a disk. It has a wire.Host as its last parameter if the
// server starts timers, waits or calls other servers.
type ServerStarter interface {
	StartFunction | hostedStartFunction
}

// ClusterStarter is a ServerStarter whose first parameter is the index of the server.
type ClusterStarter interface {
	indexedStartFunction | indexedHostedStartFunction
}

func convertServerStarter[F ServerStarter](start F) hostedStartFunction {
	if hosted, takesHost := any(start).(hostedStartFunction); takesHost {
		return hosted
	}
	return func(local disk.Disk, _ wire.Host) (wire.Handler, error) { return any(start).(StartFunction)(local) }
}

func convertClusterStarter[F ClusterStarter](start F, server int) hostedStartFunction {
	return func(local disk.Disk, host wire.Host) (wire.Handler, error) {
		if hosted, takesHost := any(start).(indexedHostedStartFunction); takesHost {
			return hosted(server, local, host)
		}
		return any(start).(indexedStartFunction)(server, local)
	}
}
