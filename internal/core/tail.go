package core

// TailPrefix begins the keys, in a site's archive, of the records that its only peer may lack.
const TailPrefix = "tail/"
