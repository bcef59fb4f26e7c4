package stripefs

import "lakemoor.example/crashcut/sdk/disk"

// RecoverCluster is `stripefs recover`: Recover, with the steps that tell the current disks from earlier copies.
func RecoverCluster(disks []disk.Disk, acceptsEarlierCopy bool) error {
	steps := []func([]disk.Disk) error{CheckDiskAges, Recover, AcceptDisks}
	if acceptsEarlierCopy {
		steps[0] = PrepareAcceptance
	}
	for _, runStep := range steps {
		if err := RunWithReserves(func() error { return runStep(disks) }, disks...); err != nil {
			return err
		}
	}
	return nil
}
