import eslint from "@eslint/js";

// tsc reports undefined names, and knows the browser's and Node's globals.
export default [eslint.configs.recommended, { rules: { "no-undef": "off", eqeqeq: "error" } }];
