package intent

// Answer is the reply to a LOOKUP. Node is zero if the name was missing.
type Answer struct {
	Parent uint64
	Name   string
	Node   uint64
}

type threadAnswers struct {
	thread           uint32
	latest, previous Answer
}

// answerTable has each thread's answers for the last two names that it looked up. A collision loses them.
type answerTable [1024]threadAnswers

// addAnswer records answer, and reports whether the thread's previous name had the same node.
func (t *answerTable) addAnswer(thread uint32, answer Answer) (repeatsNode bool) {
	slot := &t[int(thread)%len(t)]
	if slot.thread != thread {
		*slot = threadAnswers{thread: thread}
	}
	if slot.latest.Parent != answer.Parent || slot.latest.Name != answer.Name {
		slot.previous = slot.latest
	}
	slot.latest = answer
	return answer.Node != 0 && answer.Node == slot.previous.Node
}

// findNode returns the Node of the thread's answer for name in parent.
func (t *answerTable) findNode(thread uint32, parent uint64, name string) (node uint64, found bool) {
	return t.findAnswer(thread, func(answer Answer) bool { return answer.Parent == parent && answer.Name == name })
}

func (t *answerTable) findAnswer(thread uint32, isMatch func(Answer) bool) (node uint64, found bool) {
	slot := &t[int(thread)%len(t)]
	for _, answer := range []Answer{slot.latest, slot.previous} {
		if slot.thread == thread && isMatch(answer) {
			return answer.Node, true
		}
	}
	return 0, false
}

// hasFoundElsewhere reports whether the thread has found name in a directory other than parent.
func (t *answerTable) hasFoundElsewhere(thread uint32, parent uint64, name string) bool {
	_, found := t.findAnswer(thread, func(answer Answer) bool { return answer.Parent != parent && answer.Name == name && answer.Node != 0 })
	return found
}
