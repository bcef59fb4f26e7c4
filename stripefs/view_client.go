package stripefs

import (
	"syscall"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/wire"
)

// NewViewClient returns a client that reads view instead of servers. The handles of view must be results of ID.String.
func NewViewClient(view fsview.View) *Client { return &Client{network: viewNetwork(view)} }

// viewNetwork answers the requests that read. Each file has one stripe, so its chunk is the file.
type viewNetwork fsview.View

func (viewNetwork) Sleep(time.Duration) {}

func (v viewNetwork) Exchange(requests []wire.Request) (responses [][]byte, err error) {
	responses = make([][]byte, len(requests))
	for index := 0; err == nil && index < len(requests); index++ {
		var in request
		var out response
		if err = wire.Decode(requests[index].Message, &in); err == nil {
			err = v.answerRequest(&in, &out)
		}
		if err == nil {
			responses[index], err = wire.Encode(&out)
		}
	}
	return responses, err
}

func (v viewNetwork) answerRequest(in *request, out *response) (err error) {
	node := fsview.Node{Handle: in.ID.String()}
	switch in.Operation { //nolint:exhaustive // The other operations change the file system.
	case opLookup:
		if node, err = v.FileSystem.LookUpName(v.Context, node, in.Name); err == nil && node.Kind != disk.Absent {
			out.Entry = Entry{Kind: node.Kind, Layout: Layout{StripeCount: 1, StripeSize: MaximumStripeSize}}
			out.Entry.ID, err = ParseID(node.Handle)
		}
	case opList:
		out.Names, err = v.FileSystem.ListNames(v.Context, node)
	case opGetSize:
		out.Size, err = v.FileSystem.OpenFile(node).GetSize(v.Context)
	case opReadChunk:
		var data string
		data, err = v.FileSystem.OpenFile(node).ReadRange(v.Context, in.Offset, in.Length)
		out.Data = []byte(data)
	default:
		err = syscall.ENOSYS
	}
	return err
}
