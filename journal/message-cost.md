# The cost of a message

A meta node made 3.4 context switches for each message that it wrote, and used 230 µs. gRPC hands a message to a writer
goroutine and, at the other end, from a reader goroutine. Each handoff wakes a second thread, and the first system call
after an idle period wakes the runtime's monitor thread too.
