// Replaces the page's main element periodically, which keeps the form and the scroll position.
const refreshIntervalMilliseconds = 2000;
const requestTimeoutMilliseconds = 10000;

async function refreshStatus() {
  const warning = document.getElementById("disconnected");
  try {
    const response = await fetch(".", { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) {
      throw new Error(response.statusText);
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    // Replacing the element would drop text that the user has selected for copying.
    if (getSelection().isCollapsed) {
      document.querySelector("main").replaceWith(page.querySelector("main"));
    }
    warning.hidden = true;
  } catch {
    warning.hidden = false;
  }
  setTimeout(refreshStatus, refreshIntervalMilliseconds);
}

setTimeout(refreshStatus, refreshIntervalMilliseconds);
