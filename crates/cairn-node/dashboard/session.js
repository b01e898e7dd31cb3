// Signing in and out.

import { adoptFragmentToken, hasToken, storeToken, tokenEvents } from "./api.js";
import { findElement, findInput, showError } from "./dom.js";

function drawSession() {
  const isSignedIn = hasToken();
  findElement("#sign-in").hidden = isSignedIn;
  findElement("#sign-out").hidden = !isSignedIn;
  if (isSignedIn) {
    showError("");
  } else {
    findElement("main").hidden = true;
    findInput("#token").focus();
  }
}

/** Shows the sign-in form whenever there is no token. */
export function startSession() {
  const input = findInput("#token");
  findElement("#sign-in").onsubmit = (event) => {
    event.preventDefault();
    storeToken(input.value);
    input.value = "";
  };
  findElement("#sign-out").onclick = () => {
    sessionStorage.clear();
    // A new page keeps none of the node's data.
    location.reload();
  };
  findElement("#error button").onclick = () => showError("");
  tokenEvents.addEventListener("stored", drawSession);
  tokenEvents.addEventListener("refused", () => {
    drawSession();
    showError("The node refused the token.");
  });
  addEventListener("hashchange", adoptFragmentToken);
  adoptFragmentToken();
  drawSession();
}
