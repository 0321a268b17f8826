package files

// MountPoints lets tests stand in for the system's list of mounts.
var MountPoints = &mountPoints
