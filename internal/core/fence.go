package core

// FencePrefix begins the keys, in a site's archive, that tell it of its retirement.
const FencePrefix = "retired/"
