package stripefs

import (
	"time"

	"lakemoor.example/crashcut/sdk/wire"
)

// peerNetwork lets a server use a Client for requests that take no lock, and so never sleep.
type peerNetwork struct{ wire.Host }

func (peerNetwork) Sleep(time.Duration) {}

func newPeerClient(host wire.Host) *Client { return &Client{network: peerNetwork{host}} }
