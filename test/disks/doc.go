// Package disks puts real daemons on disks that fail, and through the procedures for certificates and recovery. Most tests need root, FUSE and loop devices.
package disks
