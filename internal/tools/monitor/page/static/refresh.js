// Updates the page in place, so that a refresh keeps the form, scroll positions and the selection.
const refreshIntervalMilliseconds = 2000;
const requestTimeoutMilliseconds = 10000;

// updateNode makes current equal to next, and leaves untouched every node that already is.
function updateNode(current, next) {
  if (current.isEqualNode(next)) {
    return;
  }
  if (current.nodeName !== next.nodeName || current.nodeType !== Node.ELEMENT_NODE) {
    current.replaceWith(next);
    return;
  }
  for (const name of current.getAttributeNames().filter((name) => !next.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    current.setAttribute(name, value);
  }
  const currentChildren = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  currentChildren.forEach((child, index) => (index < nextChildren.length ? updateNode(child, nextChildren[index]) : child.remove()));
  current.append(...nextChildren.slice(currentChildren.length));
}

async function refreshStatus() {
  const warning = document.getElementById("disconnected");
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) {
      throw new Error(response.statusText);
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    updateNode(document.querySelector("main"), page.querySelector("main"));
    warning.hidden = true;
  } catch {
    warning.hidden = false;
  }
  setTimeout(refreshStatus, refreshIntervalMilliseconds);
}

setTimeout(refreshStatus, refreshIntervalMilliseconds);
