package fsview

// NeedsServersReason is the task.LimitError.Reason of a restart that cannot run on a FileSystem without servers.
const NeedsServersReason = "restart needs the servers"
