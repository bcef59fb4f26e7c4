package stripefs

import (
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/verified"
)

// ReadVerified returns a range if its file exists, has all its bytes, and their checksum is r.Sum. In a check it costs
// work linear in the length, where ReadAll and hash/crc32 cost 2^n runs for n unsynced sectors.
func (c *Client) ReadVerified(algorithm checksum.Algorithm, r ChecksummedRange) (data []byte, isValid bool, err error) {
	file, err := c.LookupPath(r.Path)
	if err != nil || file.Kind != disk.File || min(r.Offset, r.Length) < 0 {
		return nil, false, err
	}
	if context, isInTask := c.local.disks.(task.Context); isInTask {
		sectorSize := verified.OpenDiskFile(context, MetadataServerCount, formatPath).SectorSize
		return verified.ReadRange(context, fsview.NewFile(file.String(), sectorSize, taskReader{file}), r.Offset, r.Length, algorithm, r.Sum)
	}
	if data, err = c.ReadAll(file, r.Offset, r.Length); int64(len(data)) != r.Length || verified.ComputeSum(algorithm, data) != r.Sum {
		return nil, false, err
	}
	return data, err == nil, err
}
