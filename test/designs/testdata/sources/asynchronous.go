package checkpoint

import (
	"errors"
	"syscall"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/stripefs"
)

// A step is listed before its data is durable. The next Save syncs it, and until then a restart that
// finds a wrong checksum falls back to the step before it.

// listValidSteps is ListSteps without the last step if that has lost data.
func listValidSteps(client *stripefs.Client, directory string) ([]Step, error) {
	steps, err := ListSteps(client, directory)
	if len(steps) == 0 {
		return nil, err
	}
	last := &steps[len(steps)-1]
	ranges := make([]stripefs.ChecksummedRange, len(last.Checksums))
	for rank, value := range last.Checksums {
		extent := last.GetExtent(directory, rank)
		ranges[rank] = stripefs.ChecksummedRange{
			Path:   extent.Path,
			Offset: extent.Offset,
			Length: extent.Length,
			Sum:    checksum.NewCRCSum(value),
		}
	}
	if isValid, err := client.VerifyRanges(checksum.CRC32, ranges); errors.Is(err, syscall.EIO) {
		return steps[:len(steps)-1], nil
	} else if !isValid {
		return steps[:len(steps)-1], err
	}
	return steps, nil
}

// syncValidFile writes the data again if a storage server has restarted, and cannot vouch for it.
func syncValidFile(file *stripefs.File) error {
	if err := file.Sync(); err == nil {
		return nil
	}
	data, err := file.ReadAt(0, stripefs.MaximumFileSize)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAt(data, 0), file.Sync())
}

// syncPreviousStep runs on rank 0 before the new step is written.
func (s *saver) syncPreviousStep() error {
	directory := s.options.Directory
	DeclarePending(s.session, directory, s.step.Number)
	if len(s.committedSteps) == 0 {
		return nil
	}
	previous := &s.committedSteps[len(s.committedSteps)-1]
	for rank := 0; rank < len(previous.Sizes) && (rank == 0 || previous.Layout != SharedFile); rank++ {
		file, err := s.session.Open(previous.getDataPath(directory, rank))
		if err != nil {
			return err
		}
		if err := errors.Join(syncValidFile(file), file.Close()); err != nil {
			return err
		}
	}
	DeclareDurable(s.session, directory, previous.Number)
	return nil
}
