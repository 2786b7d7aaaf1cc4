// Package storev1 is what coordinators keep on disk and in backups, generated from the .proto files beside it.
// It is no API. A field's number is never reused, so that a later release can read what an earlier one wrote.
package storev1
