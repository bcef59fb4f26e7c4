package stripefs

import (
	"fmt"
	"iter"
	"syscall"
)

// The size of a cluster. Servers are numbered with the metadata servers first.
const (
	MetadataServerCount = 2
	StorageServerCount  = 10
	ServerCount         = MetadataServerCount + StorageServerCount
)

// The limits of a layout and of a file.
const (
	StripeAlignment   = 4 << 10
	MaximumStripeSize = 16 << 20
	MaximumFileSize   = 1 << 40
)

// GetServerName returns the name of a server, such as "metadata1" or "storage4".
func GetServerName(server int) string {
	if server < MetadataServerCount {
		return fmt.Sprint("metadata", server)
	}
	return fmt.Sprint("storage", server-MetadataServerCount)
}

// FindServer is the inverse of GetServerName.
func FindServer(name string) (int, error) {
	for server := range ServerCount {
		if GetServerName(server) == name {
			return server, nil
		}
	}
	return 0, fmt.Errorf("unknown server %q, expected %s to %s or %s to %s", name,
		GetServerName(0), GetServerName(MetadataServerCount-1), GetServerName(MetadataServerCount), GetServerName(ServerCount-1))
}

// Layout describes how a file is striped: unit k, of StripeSize bytes, belongs to stripe
// k % StripeCount, and the units of one stripe are concatenated in one chunk file.
type Layout struct {
	StripeCount int
	StripeSize  int64
}

// GetDefaultLayout returns 64 KiB units on all storage servers.
func GetDefaultLayout() Layout { return Layout{StripeCount: StorageServerCount, StripeSize: 64 << 10} }

// Validate returns an error if the layout is outside the limits.
func (l Layout) Validate() error {
	if l.StripeCount < 1 || l.StripeCount > StorageServerCount {
		message := fmt.Sprintf("stripe_count is %d, expected 1 to %d", l.StripeCount, StorageServerCount)
		return &describedErrno{message, syscall.EINVAL}
	}
	if l.StripeSize < StripeAlignment || l.StripeSize > MaximumStripeSize || l.StripeSize%StripeAlignment != 0 {
		message := fmt.Sprintf("stripe_size is %d, expected a multiple of %d from %[2]d to %d", l.StripeSize, StripeAlignment, MaximumStripeSize)
		return &describedErrno{message, syscall.EINVAL}
	}
	return nil
}

// getChunkOffset returns how many of the file's bytes before fileOffset belong to stripe. For a file
// of size fileOffset that is the largest size of the stripe's chunk.
func (l Layout) getChunkOffset(stripe int, fileOffset int64) int64 {
	rowSize := l.StripeSize * int64(l.StripeCount)
	bytesInLastRow := fileOffset%rowSize - int64(stripe)*l.StripeSize
	return fileOffset/rowSize*l.StripeSize + min(max(bytesInLastRow, 0), l.StripeSize)
}

// getStripe returns the stripe that holds the byte at fileOffset.
func (l Layout) getStripe(fileOffset int64) int {
	return int(fileOffset / l.StripeSize % int64(l.StripeCount))
}

// splitUnits cuts data, which lies at fileOffset, at unit boundaries, and yields each piece with its stripe.
func (l Layout) splitUnits(data []byte, fileOffset int64) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for len(data) > 0 {
			length := min(int64(len(data)), l.StripeSize-fileOffset%l.StripeSize)
			if !yield(l.getStripe(fileOffset), data[:length:length]) {
				return
			}
			data, fileOffset = data[length:], fileOffset+length
		}
	}
}

// getFirstStorage returns the storage server, counted from 0, of a file's stripe 0. Consecutive
// files start on consecutive servers.
func (id ID) getFirstStorage() int { return int(id / idsPerSequenceNumber % StorageServerCount) }

func (id ID) getStripeServer(stripe int) int {
	return MetadataServerCount + (id.getFirstStorage()+stripe)%StorageServerCount
}

// getServerStripe is the inverse of getStripeServer.
func (id ID) getServerStripe(server int) int {
	return (server - MetadataServerCount - id.getFirstStorage() + StorageServerCount) % StorageServerCount
}
