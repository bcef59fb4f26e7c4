package stripefs

import "lakemoor.example/crashcut/sdk/disk"

// No rule on its content tells every file-by-file copy of a running server from the directory of a killed one. So a directory whose
// server was not stopped is valid only where that server has run.

// runningAttribute of formatPath is the identity of that file from the start of a server by StartProcess to its stop or its recovery.
// Otherwise it is empty.
const runningAttribute = "user.running"

// identifyDisk returns "" unless local is a disk.Identifier.
func identifyDisk(local disk.Disk) (string, error) {
	if identifier, canIdentify := local.(disk.Identifier); canIdentify {
		return identifier.IdentifyFile(formatPath)
	}
	return "", nil
}

// storeRunningIdentity durably sets runningAttribute. A disk without space keeps its value, because its server must still start and stop.
func storeRunningIdentity(local disk.Disk, identity string) error {
	stored, err := readAttribute(local, formatPath, runningAttribute)
	if err == nil && stored != identity {
		err = storeFormatAttribute(local, runningAttribute, identity)
	}
	if isOutOfSpace(err) {
		return nil
	}
	return err
}

func markRunning(local disk.Disk) error {
	identity, err := identifyDisk(local)
	if err != nil {
		return err
	}
	return storeRunningIdentity(local, identity)
}

func markStopped(local disk.Disk) error { return storeRunningIdentity(local, "") }

// isCopyOfRunningServer reports whether local was copied from the directory of a server that was running or killed.
func isCopyOfRunningServer(local disk.Disk) (bool, error) {
	stored, err := readAttribute(local, formatPath, runningAttribute)
	if stored == "" || err != nil {
		return false, err
	}
	identity, err := identifyDisk(local)
	return err == nil && identity != "" && identity != stored, err
}
