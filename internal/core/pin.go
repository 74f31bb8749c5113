package core

// PinLaterVersions is a flag in the version number of a pin, which then also pins every later version of its file.
const PinLaterVersions uint64 = 1 << 63
